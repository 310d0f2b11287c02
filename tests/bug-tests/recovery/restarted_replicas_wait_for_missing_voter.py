#!/usr/bin/env python3
"""Intact replicas that restart without a reboot wait for a missing node or `cluster resume` (H10, adopted-hang).

Trigger:  all three storage nodes are killed, and storage1 and storage2 start again.
          sole-voter: storage2 and storage3 are killed. storage1 is recovered by force, is killed and starts again.
          With --control, the last kill and restart are omitted.
Expected: the shard accepts mail within 30 s.
Got:      it waits for `cluster resume`, and then has all mail.
"""

import argparse
import sys

sys.dont_write_bytecode = True
from cluster_harness import Cluster, poll_until, run_main, wait_until

ADDRESS = "user@example.org"


def run_scenario(arguments: argparse.Namespace) -> str | None:
    with Cluster(arguments.base_port) as cluster:
        cluster.start_cluster()
        cluster.create_mailboxes([ADDRESS])
        killed_nodes, restarted_nodes = (1, 2, 3), (1, 2)
        if arguments.scenario == "sole-voter":
            killed_nodes = restarted_nodes = (1,)
            cluster.kill_nodes(2, 3)
            cluster.force_recovery(1)
        cluster.deliver_email(ADDRESS, "acknowledged")
        if not arguments.control:
            cluster.kill_nodes(*killed_nodes)
            for number in restarted_nodes:
                cluster.start_node(number)
            wait_until(lambda: all(map(cluster.get_readiness, restarted_nodes)), 90, "the nodes to start")
        if poll_until(lambda: cluster.try_deliver(ADDRESS, "after-restart") == 250, 30, 1):
            return None
        status = cluster.describe_status()
        if not cluster.resume_cluster() or "acknowledged" not in cluster.read_inbox(ADDRESS).values():
            raise RuntimeError(f"`cluster resume` has not returned the acknowledged email: {cluster.describe_status()}")
        return f"no email is accepted for 30 s, until `cluster resume`: {status}"


if __name__ == "__main__":
    run_main(run_scenario, __doc__, 22400,
             lambda parser: parser.add_argument("--scenario", choices=("majority", "sole-voter"), default="majority"))
