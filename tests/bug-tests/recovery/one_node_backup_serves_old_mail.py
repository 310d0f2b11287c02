#!/usr/bin/env python3
"""A backup of a one-node cluster, restored with its one-seed configuration, serves old mail (the rest of replication-1).

Trigger:  the only node is backed up. The cluster grows to three nodes and receives mail. storage1 is restored together with
          its configuration. online: its machine reboots, and the others keep running. same-boot: the others are down.
          cold-start: its machine reboots, and the others are down. With --control, nothing is restored.
          marked: a reboot and a block-level restore, followed by `disk mark-restored`. block-level: the same without that
          command, and the front-end restarts too. This is the documented limit: it equals a power failure, so the old data must
          serve. front-end: the same, but the front-end keeps running.
Expected: storage1 leads no shard until it has caught up.
Got:      it leads its own history.
"""

import argparse
import sys
import time

sys.dont_write_bytecode = True
from cluster_harness import FRONTEND_POLLING_SECONDS, RESTORE_METHODS_BY_SCENARIO, Cluster, poll_until, run_main, wait_until

ADDRESS = "user@example.org"


def run_scenario(arguments: argparse.Namespace) -> str | None:
    with Cluster(arguments.base_port, initial_node_count=1) as cluster:
        cluster.start_cluster()
        cluster.create_mailboxes([ADDRESS])
        cluster.deliver_email(ADDRESS, "first")
        cluster.copy_data_directory(1, cluster.directory / "backup")
        cluster.seed_numbers = [1, 2]
        cluster.start_node(2)
        cluster.stop_node(1)
        cluster.start_node(1)
        cluster.wait_until_healthy()
        cluster.run_command("cluster", "add-node", "storage2", "--address", cluster.get_rpc_address(2))
        cluster.add_node(3)
        wait_until(lambda: cluster.is_healthy() and not cluster.get_status()["warnings"], 120, "three replicas per group")
        cluster.deliver_email(ADDRESS, "after-growth")
        if arguments.scenario == "front-end":
            time.sleep(FRONTEND_POLLING_SECONDS)
        cluster.kill_nodes(*([1] if arguments.scenario == "online" else [1, 2, 3]))
        if arguments.scenario != "front-end":
            cluster.restart_frontend()
        if arguments.scenario != "same-boot":
            cluster.simulate_reboot(1)
        if not arguments.control:
            cluster.restore_data_directory(1, cluster.directory / "backup",
                                           RESTORE_METHODS_BY_SCENARIO[arguments.scenario])
            cluster.seed_numbers = [1]
        cluster.start_node(1)
        wait_until(lambda: cluster.get_readiness(1), 60, "the admin port of storage1")

        def is_serving_alone() -> bool:
            status = cluster.get_status(1)
            return status.get("serving", False) and all(node["name"] != "storage2" for node in status["nodes"])

        def read_old_mailbox() -> bool:
            inbox = cluster.try_read_inbox(ADDRESS) if arguments.scenario == "online" else None
            return inbox is not None and "after-growth" not in inbox.values()

        if arguments.scenario == "block-level" and not arguments.control:
            return None if poll_until(is_serving_alone, 60) else "a cluster of one node needs an operator after a reboot"
        if poll_until(lambda: is_serving_alone() or read_old_mailbox(), 15, 0.05):
            return "storage1 serves its old history as a cluster of one node"
        if arguments.scenario == "online":
            cluster.wait_until_healthy()
        return None


if __name__ == "__main__":
    run_main(run_scenario, __doc__, 22600, lambda parser: parser.add_argument(
        "--scenario", choices=("same-boot", "online", "cold-start", "marked", "block-level", "front-end"), default="same-boot"))
