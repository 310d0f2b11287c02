#!/usr/bin/env python3
"""A second recovery of the coordinator, from a replica that missed the first, reuses a filter version (epoch-4; FIL-4).

Trigger:  the coordinator is recovered from the stale storage3, and the shard from storage1. The operator sets `discard;`. Both
          are killed, and the coordinator is recovered from storage2. The operator sets `keep;` before storage1 returns.
          With --control, `keep;` is set after the adoption.
Expected: the next email reaches INBOX, because `keep;` is the active filter.
Got:      both scripts have the same version, so the shard keeps `discard;`.
"""

import argparse
import sys
import time

sys.dont_write_bytecode = True
from cluster_harness import Cluster, SetupError, log_progress, run_main, wait_until
from undo_recovery_support import recover_group, restart_without_quorum, run_with_script

ADDRESS = "user@example.org"


def run_scenario(arguments: argparse.Namespace) -> str | None:
    with Cluster(arguments.base_port) as cluster:
        cluster.start_cluster()
        cluster.create_mailboxes([ADDRESS])
        time.sleep(1)
        cluster.kill_nodes(3)
        cluster.run_command("snapshot", "create", "before")
        restart_without_quorum(cluster)
        recover_group(cluster, "coordinator", 3)
        recover_group(cluster, "0", 1)
        log_progress(f"`filter set`: {run_with_script(cluster, 'discard;', 'filter', 'set')}")
        cluster.kill_nodes(1, 3)
        cluster.start_node(2)
        cluster.wait_until_leaderless(2)
        recover_group(cluster, "coordinator", 2)
        if not arguments.control:
            cluster.request_admin(2, "/api/v1/filters", 3, b'{"source": "keep;"}')
        cluster.start_node(1)
        wait_until(lambda: "storage2 cannot serve shard 0" in cluster.describe_status(2), 60, "storage2 to yield to storage1")
        recover_group(cluster, "0", 1)
        time.sleep(10)
        if arguments.control:
            run_with_script(cluster, "keep;", "filter", "set")
        version = cluster.run_command("filter", "list")[1]["active_version"]
        active = cluster.run_command("filter", "show", version)[1]
        log_progress(f"`filter show`: {active}")
        if active["source"] != "keep;":
            raise SetupError("`keep;` is not the active filter")
        cluster.deliver_email(ADDRESS, "invoice")
        return None if "invoice" in cluster.read_inbox(ADDRESS).values() else "`keep;` is active, and the email was discarded"


if __name__ == "__main__":
    run_main(run_scenario, __doc__, 22400)
