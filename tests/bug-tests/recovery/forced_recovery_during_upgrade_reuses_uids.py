#!/usr/bin/env python3
"""Before an upgrade has ended, a forced recovery gives the UIDs of lost emails to other emails (W9; IMP-3, P3).

Trigger:  the storage nodes of a 0.4.0 cluster are upgraded, and the front-end is not, so the level stays 4. storage3 misses
          5 emails, the groups are recovered from it, and other emails are offered before and after the front-end's upgrade.
          With --control, that upgrade precedes the recovery. old-survivor: storage3 runs 0.4.0 until then too.
Expected: no (UIDVALIDITY, UID) pair and no EMAILID names two different emails.
Got:      they are reused.
"""

import argparse
import signal
import subprocess
import sys
import time

sys.dont_write_bytecode = True
from cluster_harness import LAUNCHER, Cluster, poll_until, run_main, wait_until
from forced_recovery_reuses_identifiers import ADDRESS, read_identifiers


def upgrade_frontend(cluster: Cluster) -> None:
    cluster.stop_process("frontend", signal.SIGTERM)
    cluster.start_frontend()
    wait_until(lambda: cluster.get_readiness(0) == 200 and cluster.get_status().get("feature_level") == 5, 90, "feature level 5")


def describe_reuse(before: dict[str, str], after: dict[str, str]) -> str | None:
    reused = sorted(key for key in before.keys() & after.keys() if before[key] != after[key])
    return f"{len(reused)} identifiers name another email after the recovery: {reused}" if reused else None


def run_scenario(arguments: argparse.Namespace) -> str | None:
    old_launcher = subprocess.check_output([".ci/build-previous-release", "0.4.0"], text=True).strip().splitlines()[-1]
    has_old_survivor = arguments.scenario == "old-survivor" and not arguments.control
    with Cluster(arguments.base_port) as cluster:
        cluster.start_cluster(old_launcher)
        cluster.create_mailboxes([ADDRESS])
        for number in (1, 2) if has_old_survivor else (1, 2, 3):
            cluster.stop_node(number)
            cluster.start_node(number)
            wait_until(lambda: cluster.get_readiness(number) == 200 and cluster.is_healthy(), 90, f"the restart of storage{number}")
        if arguments.control:
            upgrade_frontend(cluster)
        cluster.deliver_email(ADDRESS, "first")
        time.sleep(1)
        cluster.kill_nodes(3)
        cluster.deliver_emails(ADDRESS, "before", 5)
        before = read_identifiers(cluster)
        cluster.kill_nodes(1, 2)
        cluster.start_node(3, launcher=old_launcher if has_old_survivor else LAUNCHER)
        cluster.force_recovery(3)
        is_accepted = poll_until(lambda: cluster.try_deliver(ADDRESS, "early") == 250, 15, 1)
        if is_accepted and (reuse := describe_reuse(before, read_identifiers(cluster))):
            return reuse
        if has_old_survivor:
            cluster.stop_node(3)
            cluster.start_node(3)
        upgrade_frontend(cluster)
        cluster.deliver_emails(ADDRESS, "after", 5)
        return describe_reuse(before, read_identifiers(cluster))


if __name__ == "__main__":
    run_main(run_scenario, __doc__, 22400,
             lambda parser: parser.add_argument("--scenario", choices=("new-survivor", "old-survivor"), default="new-survivor"))
