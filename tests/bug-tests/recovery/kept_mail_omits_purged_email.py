#!/usr/bin/env python3
"""Discarded replicas erase lost mail that a mistaken purge had removed within the retention window (kept-4; P2, UND-10).

Trigger:  storage3 is killed. An email arrives, and the operator purges INBOX by mistake. The shard is recovered by force from
          storage3. The other nodes return and are discarded, and all kept Maildirs are imported. With --control, the mistake is
          the deletion of the mailbox.
Expected: the mailbox has the email, because the purge was lost too, and could have been cancelled.
Got:      no Maildir has it, and no undo can restore it.
"""

import argparse
import sys
import time

sys.dont_write_bytecode = True
from cluster_harness import Cluster, SetupError, log_progress, run_main, wait_until

ADDRESS = "user@example.org"


def run_scenario(arguments: argparse.Namespace) -> str | None:
    with Cluster(arguments.base_port) as cluster:
        cluster.start_cluster()
        cluster.create_mailboxes([ADDRESS])
        cluster.deliver_email(ADDRESS, "shared")
        time.sleep(1)
        cluster.kill_nodes(3)
        cluster.deliver_email(ADDRESS, "lost")
        time.sleep(4)
        if arguments.control:
            cluster.run_command("mailbox", "delete", ADDRESS)
        else:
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
        return None if subjects == ["lost", "shared"] else f"after the import of all kept Maildirs, INBOX has {subjects}"


if __name__ == "__main__":
    run_main(run_scenario, __doc__, 22400)
