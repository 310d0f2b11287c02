#!/usr/bin/env python3
"""The survivor of a forced recovery defers all mail because of a wrong clock that no longer runs (record-2; REP-13).

Trigger:  all three nodes are killed. storage1 restarts, and storage2 restarts with a clock that is a day ahead (needs
          libfaketime). storage2 is stopped, and `cluster force-recover` makes storage1 the only voter.
          With --scenario return, the recovery comes first, mail flows, and then storage2 runs for 5 s.
          With --control, storage2's clock is right.
Expected: "The survivor of a forced recovery runs alone: mail flows" (docs/design/storage.md).
Got:      every delivery and every operator command is refused, without a time limit.
"""

import argparse
import sys
import time

sys.dont_write_bytecode = True
from cluster_harness import Cluster, poll_until, run_main, wait_until
from wrong_clocks_stamp_mail import create_wrong_clock_environment

ADDRESS = "user@example.org"


def run_scenario(arguments: argparse.Namespace) -> str | None:
    with Cluster(arguments.base_port) as cluster:
        cluster.start_cluster()
        cluster.create_mailboxes([ADDRESS])
        cluster.deliver_email(ADDRESS, "before")
        cluster.kill_nodes(1, 2, 3)
        cluster.start_node(1)
        environment = None if arguments.control else create_wrong_clock_environment()
        if arguments.scenario == "restart":
            cluster.start_node(2, environment=environment)
            cluster.wait_until_leaderless(1, 2)
            time.sleep(17)  # During a dispute, a node starts its replicas after 15 s.
            cluster.kill_nodes(2)
            cluster.force_recovery(1)
        else:
            cluster.force_recovery(1)
            cluster.deliver_email(ADDRESS, "recovered")
            cluster.start_node(2, environment=environment)
            wait_until(lambda: cluster.get_readiness(2), 60, "the admin port of storage2")
            time.sleep(5)
            cluster.kill_nodes(2)
        if poll_until(lambda: cluster.try_deliver(ADDRESS, "after") == 250, 120, 1):
            return None
        return f"no delivery was accepted within 120 s: {cluster.describe_status()}"


if __name__ == "__main__":
    run_main(run_scenario, __doc__, 22600,
             lambda parser: parser.add_argument("--scenario", choices=("restart", "return"), default="restart"))
