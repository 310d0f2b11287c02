#!/usr/bin/env python3
"""Discarded replicas erase recently purged mail whose delivery is older than the retention window (proof-3; P2, UND-10).

Trigger:  `storage.retention` is 30 s. storage3 is killed, and an email arrives. Once the horizon has passed it, the operator purges
          INBOX by mistake, and the other nodes are killed at once. The shard is recovered by force from storage3. The other nodes
          return and are discarded, and all kept Maildirs are imported. With --control, the purge follows the delivery at once.
Expected: `ADDRESS.removed` has the email, because the purge could still have been cancelled.
Got:      no Maildir has it. Only the retained Deliver and Append verbs are searched for removed emails.
"""

import argparse
import sys
import time

sys.dont_write_bytecode = True
from cluster_harness import Cluster, SetupError, log_progress, run_main, wait_until

ADDRESS = "user@example.org"
# The horizon advances every 60 s.
HORIZON_DELAY_SECONDS = 100


def run_scenario(arguments: argparse.Namespace) -> str | None:
    with Cluster(arguments.base_port, settings={"storage.retention": "30s"}) as cluster:
        cluster.start_cluster()
        cluster.create_mailboxes([ADDRESS])
        cluster.deliver_email(ADDRESS, "shared")
        time.sleep(1)
        cluster.kill_nodes(3)
        cluster.deliver_email(ADDRESS, "old")
        time.sleep(0 if arguments.control else HORIZON_DELAY_SECONDS)
        cluster.deliver_email(ADDRESS, "recent")
        time.sleep(4)
        log_progress(cluster.run_command("mailbox", "purge", "--folder", "INBOX", "--older-than", "0s")[1])
        if cluster.read_inbox(ADDRESS):
            raise SetupError("the purge has left messages")
        cluster.kill_nodes(1, 2)
        cluster.start_node(3)
        cluster.force_recovery(3)
        for number in (1, 2):
            cluster.start_node(number)
        wait_until(lambda: cluster.describe_status().count("shard 0: its history conflicts") == 2, 60, "the conflicts")
        cluster.run_command("cluster", "force-recover", "--accept-data-loss")
        cluster.wait_until_healthy()
        for maildir in cluster.directory.glob("storage*/shards/kept/*-mail-*/*"):
            cluster.run_command("mailbox", "import", ADDRESS, "--maildir", maildir)
        subjects = sorted(cluster.read_inbox(ADDRESS).values())
        if "recent" not in subjects:
            raise SetupError(f"the recent email of the same purge is missing from {subjects}")
        return None if "old" in subjects else f"after the import of all kept Maildirs, INBOX has {subjects}"


if __name__ == "__main__":
    run_main(run_scenario, __doc__, 22400)
