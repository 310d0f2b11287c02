#!/usr/bin/env python3
"""A node whose disk syncs quickly and reads slowly keeps its leaderships (known item H17).

Trigger:  each positional read of the shard's leader takes 100 ms longer (needs strace). With --control, none is delayed.
Expected: within 30 s the status names the reads, and another node leads.
Got:      the node keeps leading.
"""

import argparse
import subprocess
import sys

sys.dont_write_bytecode = True
from cluster_harness import Cluster, poll_until, run_main, wait_until


def run_scenario(arguments: argparse.Namespace) -> str | None:
    with Cluster(arguments.base_port) as cluster:
        cluster.start_cluster()
        number = wait_until(lambda: cluster.find_leader(0), 30, "a leader")
        other_number = number % 3 + 1
        injection = [] if arguments.control else ["-e", "inject=pread64:delay_enter=100000"]
        tracer = subprocess.Popen(["strace", "-f", "-qq", "-o", "/dev/null", "-e", "trace=pread64", *injection,
                                   "-p", str(cluster.processes[f"storage{number}"].pid)])
        try:
            detected = poll_until(lambda: "a read from its disk" in cluster.describe_status(other_number)
                                  and cluster.find_leader(0, other_number) not in (None, number), 30)
            status = cluster.describe_status(other_number)
        finally:
            tracer.terminate()
            tracer.wait()
        return None if bool(detected) != arguments.control else f"storage{number} is misjudged: {status}"


if __name__ == "__main__":
    run_main(run_scenario, __doc__, 22600)
