#!/usr/bin/env python3
"""A start that fails after it has opened the log makes a restored copy pass for the current disk (copy-1).

Trigger:  the only node is restored from a file-level backup, after a reboot. Its first start cannot write a group's `copied` marker,
          as if it were killed at that point. It starts again. With --control, the first start succeeds.
Expected: the shard waits for an operator.
Got:      the second start trusts the runtime record of the first, and serves without an acknowledged email.
"""

import argparse
import shutil
import sys

sys.dont_write_bytecode = True
from cluster_harness import Cluster, run_main, wait_until

ADDRESS = "user@example.org"


def run_failing_start(cluster: Cluster) -> None:
    markers = [group / "copied" for group in (cluster.get_data_directory(1) / "raft/groups").iterdir()]
    for marker in markers:
        marker.symlink_to(cluster.directory / "missing/file")
    cluster.start_node(1)
    cluster.processes["storage1"].wait(60)
    for marker in markers:
        marker.unlink()


def run_scenario(arguments: argparse.Namespace) -> str | None:
    with Cluster(arguments.base_port, initial_node_count=1) as cluster:
        cluster.start_cluster()
        cluster.create_mailboxes([ADDRESS])
        cluster.deliver_email(ADDRESS, "first")
        cluster.stop_node(1)
        shutil.copytree(cluster.get_data_directory(1), cluster.directory / "backup")
        cluster.start_node(1)
        cluster.deliver_email(ADDRESS, "second")
        cluster.stop_node(1)
        cluster.simulate_reboot(1)
        cluster.restore_data_directory(1, cluster.directory / "backup", "files")
        if not arguments.control:
            run_failing_start(cluster)
        cluster.start_node(1)
        wait_until(lambda: "is a copy" in cluster.describe_status() or cluster.is_healthy(), 60, "the replicas to start")
        return f"the shard serves {cluster.read_inbox(ADDRESS)}" if cluster.is_healthy() else None


if __name__ == "__main__":
    run_main(run_scenario, __doc__, 22600)
