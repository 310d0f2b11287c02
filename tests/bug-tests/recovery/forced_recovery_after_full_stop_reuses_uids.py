#!/usr/bin/env python3
"""A forced recovery below feature level 4 must not give the UIDs of lost emails to others (W9; IMP-3, P3).

Trigger:  storage3 of a 0.2.0 cluster misses 5 emails. All nodes stop, only storage3 and the front-end start on this release, and the
          groups are recovered from it. With --control, all nodes start.
Expected: mail and admin changes are refused as temporary until the level has risen. Afterwards no (UIDVALIDITY, UID) pair and no
          EMAILID names two different emails.
"""

import argparse
import signal
import subprocess
import sys
import time

sys.dont_write_bytecode = True
from cluster_harness import Cluster, run_main, wait_until
from forced_recovery_during_upgrade_reuses_uids import describe_reuse
from forced_recovery_reuses_identifiers import ADDRESS, read_identifiers


def run_scenario(arguments: argparse.Namespace) -> str | None:
    old_launcher = subprocess.check_output([".ci/build-previous-release", "0.2.0"], text=True).strip().splitlines()[-1]
    with Cluster(arguments.base_port) as cluster:
        cluster.start_cluster(old_launcher)
        cluster.create_mailboxes([ADDRESS], old_launcher)
        cluster.deliver_email(ADDRESS, "first")
        time.sleep(1)
        cluster.kill_nodes(3)
        cluster.deliver_emails(ADDRESS, "before", 5)
        before = read_identifiers(cluster)
        cluster.kill_nodes(1, 2)
        cluster.stop_process("frontend", signal.SIGKILL)
        for number in (1, 2, 3) if arguments.control else (3,):
            cluster.start_node(number)
        cluster.start_frontend()
        if not arguments.control:
            wait_until(lambda: "serves only once" in cluster.describe_status(3) and cluster.get_readiness(0), 90, "the start of both nodes")
            if (reply := cluster.try_deliver(ADDRESS, "early")) != 451:
                return f"below level 4, a delivery gets {reply}"
            _, result = cluster.run_command("snapshot", "create", "early", "--retry-timeout", "1s", check=False, number=3)
            if result.get("code") != "unavailable" or "serves only once" not in result["error"]:
                return f"below level 4, `snapshot create` gets {result}"
            wait_until(lambda: cluster.run_command(
                "cluster", "force-recover", "--accept-data-loss", "--accept-single-copy", check=False, number=3)[0] == 0, 90, "the recovery")
        wait_until(lambda: cluster.get_status(3).get("feature_level") == 5, 180, "feature level 5")
        cluster.deliver_emails(ADDRESS, "after", 5)
        return describe_reuse(before, read_identifiers(cluster))


if __name__ == "__main__":
    run_main(run_scenario, __doc__, 22400)
