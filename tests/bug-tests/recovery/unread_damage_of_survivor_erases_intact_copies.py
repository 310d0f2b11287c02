#!/usr/bin/env python3
"""Discarded replicas erase the only intact copies of an email whose damage the survivor has not yet read (kept-1; P2, REP-6).

Trigger:  two nodes die, and an email's body is damaged on storage3. The shard is recovered by force from storage3 alone. The other
          nodes return before a client reads that body, `cluster force-recover` is repeated, and the kept Maildirs are imported.
          With --control, a client reads the body, and the survivor is salvaged, before the other nodes return.
Expected: a kept Maildir has all messages if the survivor was damaged, so the mailbox ends with the email.
Got:      nothing verifies the survivor's files before both intact replicas are erased.
"""

import argparse
import imaplib
import secrets
import sys
import time

sys.dont_write_bytecode = True
from cluster_harness import Cluster, SetupError, log_progress, poll_until, run_main, wait_until
from paused_survivor_erases_lost_mail import ADDRESS
from returning_replicas_erase_intact_body import fetch_emails

FILLER_ADDRESS = "filler@example.org"


def try_fetch_emails(cluster: Cluster) -> list[str]:
    try:
        return fetch_emails(cluster) if cluster.try_read_inbox(ADDRESS) else []
    except (OSError, imaplib.IMAP4.error):
        return []


def recover_until_readable(cluster: Cluster) -> None:
    def is_readable() -> bool:
        if poll_until(lambda: try_fetch_emails(cluster), 5, 1):
            return True
        log_progress(cluster.describe_status())
        log_progress(cluster.run_command("cluster", "force-recover", "--accept-data-loss", check=False)[1].get("groups"))
        return False

    wait_until(is_readable, 120, "a readable email")


def run_scenario(arguments: argparse.Namespace) -> str | None:
    with Cluster(arguments.base_port, settings={"storage.log_size": "16MiB"}) as cluster:
        cluster.start_cluster()
        cluster.create_mailboxes([ADDRESS, FILLER_ADDRESS])
        body = "".join(f"{secrets.token_urlsafe(50)} \r\n" for _ in range(300))
        cluster.deliver_email(ADDRESS, "contract", body)
        segment = wait_until(lambda: [path for path in cluster.get_data_directory(3).glob("shards/shard-0/*/*.segment")
                                      if path.stat().st_size > 6000], 30, "the email's segment")[0]
        for _ in range(3):  # The log must no longer hold the email.
            cluster.trigger_checkpoint(3, FILLER_ADDRESS)
        time.sleep(1)
        cluster.kill_nodes(1, 2)
        cluster.stop_node(3)
        cluster.start_node(3)
        cluster.wait_until_leaderless(3)
        time.sleep(5)  # The scrub that follows a start must have ended.
        with segment.open("r+b") as file:
            file.seek(5000)
            file.write(bytes(16))
        cluster.force_recovery(3)
        if arguments.control:
            recover_until_readable(cluster)
        for number in (1, 2):
            cluster.start_node(number)
        wait_until(lambda: cluster.describe_status().count("shard 0: its history conflicts") == 2, 60, "the conflicts")
        log_progress(f"repeated recovery: {cluster.run_command('cluster', 'force-recover', '--accept-data-loss')[1]['groups']}")
        wait_until(lambda: "history conflicts" not in cluster.describe_status(), 60, "the discards")
        recover_until_readable(cluster)
        if not any(cluster.directory.glob("storage*/shards/kept/*-damaged-*")) and "epair" not in cluster.read_node_log(3):
            raise SetupError("no node has noticed the damage")
        for maildir in cluster.directory.glob(f"storage*/shards/kept/*-mail-*/{ADDRESS}"):
            log_progress(f"{maildir}: {cluster.run_command('mailbox', 'import', ADDRESS, '--maildir', maildir)[1]}")
        emails = fetch_emails(cluster)
        if any(body in email for email in emails):
            return None
        return f"both intact replicas were erased, and the email ends with {[email.strip()[-60:] for email in emails]}"


if __name__ == "__main__":
    run_main(run_scenario, __doc__, 22400)
