#!/usr/bin/env python3
"""Nodes that return after a forced recovery bring a topology with a higher epoch, which front-ends follow (runbook-1; P1, REP-3, MON-1).

Trigger:  4 nodes. One host of the shard is killed, and its replicas are rebuilt. The other nodes and the front-end are killed. The first
          node and the front-end start, `cluster force-recover` runs, and five emails are acknowledged. Then the other nodes start.
          replaced: the lost history has further topology changes, and two new nodes replace the lost ones before those return.
          With --control, the lost history has no topology change.
Expected: the returning replicas stay out of service, and the mailbox shows the five emails.
Got:      unreachable: the front-end no longer finds the leader, although `cluster status` says `serving`.
          replaced: the front-end serves the lost history, without the five emails.
"""

import argparse
import signal
import sys
import time

sys.dont_write_bytecode = True
from cluster_harness import Cluster, log_progress, poll_until, run_main, wait_until

ADDRESS = "user@example.org"
INITIAL_NODES = (1, 2, 3, 4)
ADDED_NODES = (5, 6)


def list_hosts(cluster: Cluster, group: str) -> set[int]:
    return {number for number in INITIAL_NODES + ADDED_NODES if (cluster.get_data_directory(number) / "raft/groups" / group).exists()}


def log_epochs(cluster: Cluster) -> None:
    for number in cluster.list_running_nodes():
        lines = cluster.request_admin(number, "/metrics")[1].decode().splitlines()
        log_progress(f"storage{number}: {[line for line in lines if line.startswith('mailrewind_topology_epoch')]}")


def run_scenario(arguments: argparse.Namespace) -> str | None:
    with Cluster(arguments.base_port, 4, settings={"cluster.rebuild_delay": "20s"}) as cluster:
        cluster.start_cluster()
        cluster.create_mailboxes([ADDRESS])
        cluster.deliver_email(ADDRESS, "first")
        time.sleep(5)
        survivor = min(list_hosts(cluster, "shard-0") & list_hosts(cluster, "coordinator"))
        others = [number for number in INITIAL_NODES if number != survivor]
        cluster.kill_nodes(survivor)
        if not arguments.control:
            wait_until(lambda: len(list_hosts(cluster, "shard-0")) == 4 and cluster.get_status()["moving_shards"] == 0, 120, "the rebuild")
            for _ in range(5 if arguments.scenario == "replaced" else 0):
                cluster.run_command("cluster", "add-node", "storage7", "--address", cluster.get_rpc_address(7))
                cluster.run_command("cluster", "remove-node", "storage7")
        time.sleep(3)
        cluster.kill_nodes(*others)
        cluster.stop_process("frontend", signal.SIGKILL)
        cluster.start_node(survivor)
        cluster.start_frontend()
        cluster.force_recovery(survivor)
        expected_subjects = cluster.deliver_emails(ADDRESS, "after-recovery", 5)
        if arguments.scenario == "replaced":
            for number in ADDED_NODES:
                cluster.add_node(number)
            wait_until(lambda: set(ADDED_NODES) <= list_hosts(cluster, "shard-0") and cluster.is_healthy(), 120, "the replacement")
        log_progress(f"INBOX after the recovery: {cluster.read_inbox(ADDRESS)}")
        for number in others:
            cluster.start_node(number)
        wait_until(lambda: all(map(cluster.get_readiness, others)), 60, "the nodes to return")
        time.sleep(15)
        messages = poll_until(lambda: cluster.try_read_inbox(ADDRESS), 30)
        log_epochs(cluster)
        log_progress(cluster.describe_status(survivor))
        if not messages:
            return f"INBOX is unavailable, and `cluster status` has serving={cluster.get_status(survivor)['serving']}"
        missing_subjects = sorted(expected_subjects - set(messages.values()))
        if missing_subjects:
            return f"INBOX is {messages}, without {missing_subjects}; a delivery gets {cluster.try_deliver(ADDRESS, 'last')}"
        return None


if __name__ == "__main__":
    run_main(run_scenario, __doc__, 22400,
             lambda parser: parser.add_argument("--scenario", choices=("unreachable", "replaced"), default="unreachable"))
