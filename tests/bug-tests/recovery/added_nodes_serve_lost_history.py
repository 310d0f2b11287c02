#!/usr/bin/env python3
"""Nodes whose addition a forced recovery lost return, and serve the lost history indefinitely (placement-4; P1, REP-3, REP-5).

Trigger:  storage1 is killed. storage4 and storage5 are added, and storage2 is drained. storage2, storage3 and the front-end are killed,
          and the other nodes paused. storage1 and a second front-end start, `cluster force-recover` runs, and emails are acknowledged.
          The paused nodes continue, and the first front-end starts with them as its `cluster.storage_nodes`.
          With --control, no node is added or drained, and storage2 and storage3 are the paused nodes.
Expected: the returning replicas stay out of service, and both front-ends show all mail that was acknowledged since the recovery.
Got:      nobody offers the recovered topology to storage4 and storage5. The first front-end reads and writes the lost history there.
"""

import argparse
import copy
import signal
import sys
import time

sys.dont_write_bytecode = True
from cluster_harness import Cluster, log_progress, run_main, wait_until

ADDRESS = "user@example.org"


def has_all_groups(cluster: Cluster, number: int) -> bool:
    return all((cluster.get_data_directory(number) / "raft/groups" / group).exists() for group in ("coordinator", "shard-0"))


def create_second_frontend(cluster: Cluster) -> Cluster:
    """Returns a view of `cluster` with its own directory, processes and front-end ports."""
    second = copy.copy(cluster)
    second.base_port, second.processes, second.directory = cluster.base_port + 90, {}, cluster.directory / "second"
    second.get_rpc_address = cluster.get_rpc_address
    second.directory.mkdir()
    for name in ("admin.token", "cluster.secret"):
        (second.directory / name).hardlink_to(cluster.directory / name)
    return second


def run_scenario(arguments: argparse.Namespace) -> str | None:
    with Cluster(arguments.base_port, settings={"cluster.rebuild_delay": "20s"}) as cluster, create_second_frontend(cluster) as second:
        cluster.start_cluster()
        cluster.create_mailboxes([ADDRESS])
        cluster.deliver_email(ADDRESS, "first")
        time.sleep(5)
        cluster.kill_nodes(1)
        if not arguments.control:
            cluster.add_node(4)
            cluster.add_node(5)
            cluster.run_command("cluster", "drain-node", "storage2")
            wait_until(lambda: has_all_groups(cluster, 4) and has_all_groups(cluster, 5) and cluster.get_status()["moving_shards"] == 0,
                       120, "the rebuild")
            time.sleep(3)
            cluster.kill_nodes(2, 3)
        time.sleep(5)
        cluster.stop_process("frontend", signal.SIGKILL)
        paused_nodes = cluster.list_running_nodes()
        for number in paused_nodes:
            cluster.signal_node(number, signal.SIGSTOP)
        cluster.start_node(1)
        second.start_frontend()
        cluster.force_recovery(1)
        expected_subjects = second.deliver_emails(ADDRESS, "after-recovery", 3)
        for number in cluster.list_running_nodes():
            cluster.signal_node(number, signal.SIGCONT)
        time.sleep(15)
        cluster.seed_numbers = paused_nodes
        cluster.start_frontend()
        time.sleep(30)
        expected_subjects |= cluster.deliver_emails(ADDRESS, "after-return", 3)
        inboxes = [view.read_inbox(ADDRESS, 30) for view in (cluster, second)]
        for number in cluster.list_running_nodes():
            log_progress(f"storage{number}: {cluster.describe_status(number)}")
        if all(expected_subjects <= set(inbox.values()) for inbox in inboxes):
            return None
        return f"the first front-end shows {inboxes[0]}, and the second {inboxes[1]}"


if __name__ == "__main__":
    run_main(run_scenario, __doc__, 22400)
