#!/usr/bin/env python3
"""During an undo, each request of an IMAP write gets its own 2 s, so the reply can take longer than P6 allows (ledger-7). Needs strace.

Trigger:  an undo is open, and each sync of the storage node takes 0.8 s. An email arrives, and a session then changes another message's flag.
Expected: each write is answered or refused within 2 s; the check allows 2.25 s.
Got:      OK after about 3.3 s, because the reply waits for a second logged write, which claims the new message as recent.
Control:  no email arrives.
"""

import contextlib
import os
import subprocess
import sys
import time

sys.dont_write_bytecode = True
from local_cluster import build_email, run_reproduction
from record_support import LoggedCluster, deliver_email

ADDRESS = "user@example.org"
MAX_WRITE_SECONDS = 2.25
SYNC_DELAY_MS = 800


@contextlib.contextmanager
def delay_syncs(process_id: int):
    tracer = subprocess.Popen(["strace", "-f", "-qq", "-o", os.devnull, "-p", str(process_id), "-e", "trace=fsync,fdatasync",
                               "-e", f"inject=fsync,fdatasync:delay_enter={SYNC_DELAY_MS}ms"])
    try:
        time.sleep(2)
        if tracer.poll() is not None:
            raise RuntimeError(f"strace exited with status {tracer.returncode}")
        yield
    finally:
        tracer.terminate()
        tracer.wait(30)


def time_write(cluster: LoggedCluster, index: int, delivers_email: bool) -> tuple[float, str]:
    """Returns the duration and the reply of one STORE."""
    with contextlib.closing(cluster.open_imap(ADDRESS)) as session:
        session.require_ok("SELECT INBOX")
        # The first write of a process loads classes, which must not count.
        session.require_ok(f"UID STORE 1 +FLAGS (untimed{index})")
        if delivers_email:
            deliver_email(cluster, [ADDRESS], build_email(f"news{index}"))
        with delay_syncs(cluster.processes["storage1"].pid):
            start_time = time.monotonic()
            reply = session.execute(f"UID STORE 1 +FLAGS (keyword{index})")
            duration_seconds = round(time.monotonic() - start_time, 2)
    cluster.wait_until_healthy()
    return duration_seconds, reply.text


def reproduce_bug(options) -> str | None:
    with LoggedCluster(options.base_port, storage_node_count=1, shard_count=1) as cluster:
        cluster.create_mailboxes([ADDRESS])
        deliver_email(cluster, [ADDRESS], build_email("invoice"))
        cluster.call_api("POST", "/undo/rewind", {"to": f"filter:{cluster.set_filter('keep;')}"})
        time.sleep(2)
        results = [time_write(cluster, index, not options.control) for index in range(4)]
        print(results)
        late_count = sum(duration_seconds > MAX_WRITE_SECONDS for duration_seconds, _ in results)
        return f"{late_count} of {len(results)} writes took over {MAX_WRITE_SECONDS} s" if late_count else None


if __name__ == "__main__":
    run_reproduction(__doc__, reproduce_bug)
