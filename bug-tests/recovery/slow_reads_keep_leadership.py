#!/usr/bin/env python3
"""A node whose disk syncs quickly and reads slowly keeps its leaderships, and status does not name it (known item H17).

Trigger:  each positioned read of the shard's leader is delayed by 300 ms (needs strace), while a client fetches bodies.
          With --control, strace delays nothing.
Expected: within 30 s the fetches are fast again, or `cluster status` calls the node slow.
Got:      neither.
"""

import os
import subprocess
import sys
import time

sys.dont_write_bytecode = True
from cluster_harness import Cluster, encode_body, run_main, wait_until

ADDRESS = "user@example.org"
DELAY_SECONDS = 0.3
EMAIL_COUNT = 30


def run_scenario(arguments):
    with Cluster(arguments.base_port) as cluster:
        cluster.start_cluster()
        cluster.create_mailboxes([ADDRESS])
        for index in range(EMAIL_COUNT):
            cluster.deliver_email(ADDRESS, f"email-{index}", encode_body(os.urandom(200_000)))
        number = wait_until(lambda: cluster.find_leader(0), 30, "a leader")
        injection = [] if arguments.control else ["-e", f"inject=pread64:delay_enter={DELAY_SECONDS}s"]
        tracer = subprocess.Popen(["strace", "-f", "-qq", "-o", os.devnull, "-e", "trace=pread64", *injection,
                                   "-p", str(cluster.processes[f"storage{number}"].pid)])
        try:
            durations = []
            with cluster.open_session(ADDRESS) as session:
                session.select("INBOX", readonly=True)
                for index in range(EMAIL_COUNT):
                    start_time = time.monotonic()
                    session.fetch(str(index + 1), "(BODY.PEEK[])")
                    durations.append(time.monotonic() - start_time)
                    time.sleep(max(0, 1 - durations[-1]))
            warnings = cluster.get_status()["warnings"]
        finally:
            tracer.terminate()
            tracer.wait()
        if min(durations[-5:]) >= DELAY_SECONDS and not any("is slow" in warning for warning in warnings):
            return f"after {EMAIL_COUNT} s a FETCH still takes {durations[-1]:.1f} s, and no node is called slow"
        return None


if __name__ == "__main__":
    run_main(run_scenario, __doc__, 22600)
