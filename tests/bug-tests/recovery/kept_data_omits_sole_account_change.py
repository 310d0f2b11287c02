#!/usr/bin/env python3
"""Discarded replicas erase a lost account change if no write to a mailbox was lost with it (the rest of single-copy).

Trigger:  storage3 is killed, and an alias is added. The shard is recovered by force from storage3. The other nodes return and are
          discarded. With --control, an email is lost too.
Expected: the kept data has the alias.
"""

import argparse
import sys
import time

sys.dont_write_bytecode = True
from cluster_harness import Cluster, run_main, wait_until

ADDRESS = "user@example.org"
ALIAS = "alias@example.org"


def run_scenario(arguments: argparse.Namespace) -> str | None:
    with Cluster(arguments.base_port) as cluster:
        cluster.start_cluster()
        cluster.create_mailboxes([ADDRESS])
        cluster.deliver_email(ADDRESS, "shared")
        time.sleep(1)
        cluster.stop_node(3)
        cluster.run_command("alias", "add", ALIAS, ADDRESS)
        if arguments.control:
            cluster.deliver_email(ADDRESS, "lost")
        time.sleep(4)
        cluster.kill_nodes(1, 2)
        cluster.start_node(3)
        cluster.force_recovery(3)
        for number in (1, 2):
            cluster.start_node(number)
        wait_until(lambda: cluster.describe_status().count("shard 0: its history conflicts") == 2, 60, "the conflicts")
        cluster.run_command("cluster", "force-recover", "--accept-data-loss")
        cluster.wait_until_healthy()
        is_kept = any(ALIAS in path.read_text() for path in cluster.directory.glob("storage*/shards/kept/*.tsv"))
        return None if is_kept else "no kept file has the lost alias"


if __name__ == "__main__":
    run_main(run_scenario, __doc__, 22400)
