#!/usr/bin/env python3
"""After a forced recovery, `filter list` and a shard disagree on the active filter (W9).

Trigger:  storage3 is killed, and a filter replaces `discard;`. The shard, or with `--scenario coordinator` the coordinator, is
          recovered from storage3, and the other group from storage1. With --control, both are recovered from storage1.
Expected: the new filter is active in both.
Got:      the shard discarded mail, or `filter list` showed the old filter as the active one.
"""

import argparse
import sys
import time

sys.dont_write_bytecode = True
from cluster_harness import Cluster, poll_until, run_main

ADDRESS = "user@example.org"


def set_filter(cluster: Cluster, source: str) -> None:
    path = cluster.directory / "filter.sieve"
    path.write_text(source)
    cluster.run_command("filter", "set", path)


def run_scenario(arguments: argparse.Namespace) -> str | None:
    with Cluster(arguments.base_port) as cluster:
        cluster.start_cluster()
        cluster.create_mailboxes([ADDRESS])
        set_filter(cluster, "discard;")
        time.sleep(1)
        cluster.kill_nodes(3)
        set_filter(cluster, "keep;")
        cluster.kill_nodes(1, 2)
        cluster.start_after_reboot(1, 3)
        cluster.wait_until_leaderless(1, 3)
        stale_group = None if arguments.control else {"shard": "0", "coordinator": "coordinator"}[arguments.scenario]
        for group in ("coordinator", "0"):
            cluster.run_command("cluster", "force-recover", "--accept-data-loss", "--group", group,
                                "--from", "storage3" if group == stale_group else "storage1")
        cluster.deliver_email(ADDRESS, "after")
        if "after" not in cluster.read_inbox(ADDRESS).values():
            return "the shard runs the filter that was replaced"
        is_listed = poll_until(lambda: cluster.run_command("filter", "show", "2", check=False)[0] == 0, 10)
        return None if is_listed else "the coordinator shows a filter that the shard does not run"


if __name__ == "__main__":
    run_main(run_scenario, __doc__, 22400,
             lambda parser: parser.add_argument("--scenario", choices=("shard", "coordinator"), default="shard"))
