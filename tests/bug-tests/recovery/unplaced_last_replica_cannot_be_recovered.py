#!/usr/bin/env python3
"""A returning node without data makes a shard's last replica unrecoverable (placement-3; REP-9).

Trigger:  storage1 is killed. storage4 and storage5 are added, and storage2 is drained. All nodes are killed, storage1 starts, and
          `cluster force-recover --group coordinator` runs. Then the empty storage2 starts. With --control, it stays down.
Expected: `cluster force-recover` recovers the shard from storage1, the only reachable replica.
Got:      the coordinator takes the placement of storage2's topology, which names only lost nodes, and the command is refused.
"""

import argparse
import signal
import sys
import time

sys.dont_write_bytecode = True
from cluster_harness import Cluster, log_progress, run_main, wait_until

ADDRESS = "user@example.org"


def count_groups(cluster: Cluster, number: int) -> int:
    return sum((cluster.get_data_directory(number) / "raft/groups" / group).exists() for group in ("coordinator", "shard-0"))


def run_scenario(arguments: argparse.Namespace) -> str | None:
    with Cluster(arguments.base_port, settings={"cluster.rebuild_delay": "20s"}) as cluster:
        cluster.start_cluster()
        cluster.create_mailboxes([ADDRESS])
        cluster.deliver_email(ADDRESS, "first")
        time.sleep(5)
        cluster.kill_nodes(1)
        cluster.add_node(4)
        cluster.add_node(5)
        cluster.run_command("cluster", "drain-node", "storage2")
        wait_until(lambda: [count_groups(cluster, number) for number in (2, 4, 5)] == [0, 2, 2]
                   and cluster.get_status()["moving_shards"] == 0, 120, "the rebuild")
        time.sleep(3)
        cluster.kill_nodes(2, 3, 4, 5)
        cluster.stop_process("frontend", signal.SIGKILL)
        cluster.start_node(1)
        cluster.start_frontend()
        cluster.wait_until_leaderless(1)
        cluster.run_command("cluster", "force-recover", "--accept-data-loss", "--group", "coordinator")
        if not arguments.control:
            cluster.start_node(2)
        time.sleep(15)
        exit_status, output = cluster.run_command(
            "cluster", "force-recover", "--accept-data-loss", "--group", 0, "--from", "storage1", check=False, number=1)
        log_progress(cluster.describe_status(1))
        if exit_status:
            return f"storage1 has the data of {count_groups(cluster, 1)} groups, but `cluster force-recover` fails: {output}"
        messages = cluster.read_inbox(ADDRESS, 30)
        return None if "first" in messages.values() else f"INBOX is {messages}"


if __name__ == "__main__":
    run_main(run_scenario, __doc__, 22400)
