#!/usr/bin/env python3
"""After a crash of all nodes, some mailboxes are unavailable for over 10 s after the last process has started (full-2).

Trigger: each storage node has 24 replicas, as at full size, with an eighth of its log and one of its eight processors. All are killed
after 400,000 verbs, and start again. The control stops them with SIGTERM, which flushes their databases.
Expected: every mailbox is readable 10 s after the last node has answered `/readyz`. Got: the replicas still apply their logs.
"""

import argparse
import contextlib
import os
import signal
import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
from local_cluster import LocalCluster, run_reproduction, wait_until

ADDRESSES = [f"user{index}@example.com" for index in range(100)]
MAX_SECONDS = 10


def start_on_own_processors(cluster: LocalCluster) -> None:
    """Starts each storage node on one processor, which it inherits from this process."""
    processors = sorted(os.sched_getaffinity(0))
    for index, name in enumerate(cluster.storage_nodes):
        os.sched_setaffinity(0, {processors[-1 - index % len(processors)]})
        cluster.start_node(name)
    os.sched_setaffinity(0, processors)


def read_mean_cpu_seconds(cluster: LocalCluster) -> float:
    rows = [Path(f"/proc/{cluster.processes[name].pid}/stat").read_text().rpartition(")")[2].split() for name in cluster.storage_nodes]
    return sum(int(row[11]) + int(row[12]) for row in rows) / len(rows) / os.sysconf("SC_CLK_TCK")


def is_readable(cluster: LocalCluster, address: str) -> bool:
    with contextlib.suppress(OSError), contextlib.closing(cluster.open_imap(address)) as imap:
        return imap.execute("EXAMINE INBOX").outcome == "ok"
    return False


def reproduce_bug(options: argparse.Namespace) -> str | None:
    with LocalCluster(options.base_port, ("--set", "storage.log_size=128MiB"), shard_count=24, heap="1g") as cluster:
        cluster.create_mailboxes(ADDRESSES)
        result = cluster.run_command("bench", "undo", "--phase", "load", "--verbs", 400_000, "--verb-api", "--concurrency", 256,
                                     "--record", cluster.directory / "record")
        if result.returncode != 0:
            raise RuntimeError(f"`bench undo` exited with {result.returncode}: {result.stderr[-600:]}")
        print(f"The load has cost {read_mean_cpu_seconds(cluster):.0f} core-seconds per node", flush=True)
        cluster.kill_nodes(*cluster.storage_nodes, signal_number=signal.SIGTERM if options.control else signal.SIGKILL)
        start_on_own_processors(cluster)
        wait_until(lambda: all(cluster.send_request(name, "GET", "/readyz")[0] for name in cluster.storage_nodes), 600, "the nodes to start")
        start_time, start_cpu_seconds = time.monotonic(), read_mean_cpu_seconds(cluster)
        for address in ADDRESSES:
            wait_until(lambda: is_readable(cluster, address), 600, f"INBOX of {address}", 0.5)
        seconds = time.monotonic() - start_time
        print(f"Core-seconds per node: {start_cpu_seconds:.0f} at the start, {read_mean_cpu_seconds(cluster):.0f} after {seconds:.0f} s")
    return f"the last mailbox was readable {seconds:.0f} s after the start" if seconds > MAX_SECONDS else None


if __name__ == "__main__":
    run_reproduction(__doc__, reproduce_bug)
