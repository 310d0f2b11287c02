#!/usr/bin/env python3
"""Intact replicas are discarded in favor of a survivor whose damage nobody has read (discard-1; P2, REP-6).

Trigger:  the shard is recovered by force from storage3, on which the body of an old email is then damaged. The other nodes return,
          and `cluster force-recover` is repeated until the shard serves. With --control, nothing is damaged.
Expected: the mailbox has the email after the import of the kept Maildirs.
Got:      both intact replicas are erased without a Maildir, and the salvage of storage3 leaves a placeholder.
"""

import argparse
import imaplib
import secrets
import sys
import time

sys.dont_write_bytecode = True
from cluster_harness import Cluster, log_progress, poll_until, run_main, wait_until
from returning_replicas_erase_intact_body import ADDRESS, damage_email, fetch_emails


def run_scenario(arguments: argparse.Namespace) -> str | None:
    with Cluster(arguments.base_port) as cluster:
        cluster.start_cluster()
        cluster.create_mailboxes([ADDRESS])
        body = "".join(f"{secrets.token_urlsafe(50)} \r\n" for _ in range(300))
        cluster.deliver_email(ADDRESS, "contract", body)
        cluster.deliver_email(ADDRESS, "last")
        time.sleep(1)
        cluster.kill_nodes(1, 2)
        cluster.force_recovery(3)
        cluster.deliver_email(ADDRESS, "after")
        for number in (1, 2):
            cluster.start_node(number)
        wait_until(lambda: cluster.describe_status().count("shard 0: its history conflicts") == 2, 60, "the conflicts")
        if not arguments.control:
            damage_email(cluster)

        def recover_and_fetch() -> list[str]:
            log_progress(cluster.run_command("cluster", "force-recover", "--accept-data-loss", check=False)[1].get("groups"))
            try:
                return fetch_emails(cluster) if poll_until(cluster.is_healthy, 15) else []
            except (OSError, imaplib.IMAP4.error):
                return []

        wait_until(recover_and_fetch, 180, "a shard that serves every body", 1)
        for maildir in cluster.directory.glob("storage*/shards/kept/*-mail-*/*"):
            cluster.run_command("mailbox", "import", maildir.name, "--maildir", maildir)
        is_restored = any(body in email for email in fetch_emails(cluster))
        return None if is_restored else "the two intact replicas were discarded, and no kept Maildir has the email"


if __name__ == "__main__":
    run_main(run_scenario, __doc__, 22400)
