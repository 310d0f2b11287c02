#!/usr/bin/env python3
"""A node of the previous release that becomes the leader after a forced recovery gives the UIDs of lost emails to others (salvage-1; IMP-3, P3).

Trigger:  only storage3 of a 0.4.0 cluster is upgraded. It misses 5 emails, the other nodes lose their disks, and the groups are
          recovered from storage3. Then the others start empty on their installed release. With --control, they start on this one.
Expected: no (UIDVALIDITY, UID) pair and no EMAILID names two different emails.
Got:      the survivor transfers its leadership to an old node, which serves without a gap and reuses the identifiers.
"""

import argparse
import shutil
import subprocess
import sys
import time

sys.dont_write_bytecode = True
from cluster_harness import LAUNCHER, Cluster, log_progress, poll_until, run_main, wait_until
from forced_recovery_during_upgrade_reuses_uids import describe_reuse, upgrade_frontend
from forced_recovery_reuses_identifiers import ADDRESS, read_identifiers


def restart_nodes(cluster: Cluster, *numbers: int) -> None:
    for number in numbers:
        cluster.stop_node(number)
        cluster.start_node(number)
        wait_until(lambda: cluster.get_status(number), 90, f"the restart of storage{number}")


def run_scenario(arguments: argparse.Namespace) -> str | None:
    old_launcher = subprocess.check_output([".ci/build-previous-release", "0.4.0"], text=True).strip().splitlines()[-1]
    with Cluster(arguments.base_port) as cluster:
        cluster.start_cluster(old_launcher)
        cluster.create_mailboxes([ADDRESS])
        restart_nodes(cluster, 3)
        cluster.wait_until_healthy()
        cluster.deliver_email(ADDRESS, "first")
        time.sleep(1)
        cluster.kill_nodes(3)
        cluster.deliver_emails(ADDRESS, "before", 5)
        before = read_identifiers(cluster)
        cluster.kill_nodes(1, 2)
        cluster.start_node(3)
        cluster.force_recovery(3)
        for number in (1, 2):
            shutil.rmtree(cluster.get_data_directory(number))
            cluster.start_node(number, launcher=LAUNCHER if arguments.control else old_launcher)
        wait_until(lambda: cluster.get_readiness(1) and cluster.get_readiness(2), 90, "the start of the emptied nodes")
        is_accepted = poll_until(lambda: cluster.try_deliver(ADDRESS, "early") == 250, 40, 1)
        log_progress(f"storage{cluster.find_leader(0, 3)} leads: {cluster.describe_status(3)}")
        if is_accepted and (reuse := describe_reuse(before, read_identifiers(cluster))):
            return reuse
        restart_nodes(cluster, 1, 2)
        upgrade_frontend(cluster)
        cluster.deliver_emails(ADDRESS, "after", 5)
        return describe_reuse(before, read_identifiers(cluster))


if __name__ == "__main__":
    run_main(run_scenario, __doc__, 22400)
