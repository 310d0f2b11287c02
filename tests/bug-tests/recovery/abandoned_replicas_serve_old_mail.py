#!/usr/bin/env python3
"""Replicas that a forced recovery has abandoned serve their old mail after a restart of their processes (H10; P1).

Trigger:  storage1 and storage2 are killed. storage3 is recovered by force, acknowledges an email and is killed. The front-end
          restarts, and so do storage1 and storage2, without a reboot. With --control, storage3 keeps running.
          sole-voter: the abandoned replica is storage1, as the survivor of an earlier forced recovery.
Expected: no read lacks the acknowledged email, and the shard serves it after the return of storage3.
Got:      after 5 s, INBOX was served without the email.
"""

import argparse
import sys

sys.dont_write_bytecode = True
from cluster_harness import Cluster, log_progress, poll_until, run_main, wait_until

ADDRESS = "user@example.org"
OBSERVATION_SECONDS = 20


def run_scenario(arguments: argparse.Namespace) -> str | None:
    with Cluster(arguments.base_port) as cluster:
        cluster.start_cluster()
        cluster.create_mailboxes([ADDRESS])
        cluster.deliver_email(ADDRESS, "old")
        abandoned_nodes = (1, 2)
        if arguments.scenario == "sole-voter":
            abandoned_nodes = (1,)
            cluster.kill_nodes(2, 3)
            cluster.force_recovery(1)
            cluster.deliver_email(ADDRESS, "abandoned")
            cluster.kill_nodes(1)
            cluster.restart_frontend()
            cluster.start_after_reboot(3)
        else:
            cluster.kill_nodes(1, 2)
        cluster.force_recovery(3)
        cluster.deliver_email(ADDRESS, "acknowledged")
        if not arguments.control:
            cluster.kill_nodes(3)
        cluster.restart_frontend()
        for number in abandoned_nodes:
            cluster.start_node(number)
        wait_until(lambda: all(map(cluster.get_readiness, (0, *abandoned_nodes))), 90, "the nodes to start")
        inbox = poll_until(lambda: cluster.try_read_inbox(ADDRESS), OBSERVATION_SECONDS, 1)
        if inbox is None:
            log_progress(f"no service for {OBSERVATION_SECONDS} s: {cluster.describe_status()}")
            if not arguments.control:
                cluster.start_after_reboot(3)
                cluster.wait_until_leaderless(3)
                cluster.resume_cluster()
            inbox = cluster.read_inbox(ADDRESS)
        return None if "acknowledged" in inbox.values() else f"INBOX lacks the acknowledged email: {inbox}"


if __name__ == "__main__":
    run_main(run_scenario, __doc__, 22400,
             lambda parser: parser.add_argument("--scenario", choices=("majority", "sole-voter"), default="majority"))
