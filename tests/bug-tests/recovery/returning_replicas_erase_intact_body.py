#!/usr/bin/env python3
"""Replicas that return after the recovery of a damaged survivor erase the only intact copies of an email (runbook-2; P2, REP-6).

Trigger:  all nodes stop, and the body of an email that is 10 s older than the last write is damaged on storage3. The shard is recovered
          by force from storage3 alone. The other nodes return, `cluster force-recover` is repeated, and the kept Maildirs are imported.
          With --control, the damaged email is less than 5 s older than the last write.
Expected: a kept Maildir has all messages if the survivor was damaged, so the import restores the email.
Got:      only the first command knows of the damage. Both replicas keep just the last 5 s, and the placeholder stays.
"""

import argparse
import imaplib
import secrets
import sys
import time

sys.dont_write_bytecode = True
from cluster_harness import Cluster, SetupError, run_main, wait_until
from paused_survivor_erases_lost_mail import ADDRESS, import_kept_mail


def fetch_emails(cluster: Cluster) -> list[str]:
    cluster.read_inbox(ADDRESS)
    with cluster.open_session(ADDRESS, login_timeout=30) as session:
        session.select("INBOX", readonly=True)
        return [item[1].decode() for item in session.uid("FETCH", "1:*", "(BODY.PEEK[])")[1] if isinstance(item, tuple)]


def damage_email(cluster: Cluster) -> None:
    """Overwrites bytes of the largest email in the body segment and in the log of storage3."""
    directory = cluster.get_data_directory(3)
    segment = max(directory.glob("shards/shard-0/*/*.segment"), key=lambda path: path.stat().st_size)
    needle = segment.read_bytes()[5000:5032]
    if len(needle) != 32:
        raise SetupError(f"{segment} does not hold the email")
    for path in (segment, *directory.glob("raft/log/*.wal")):
        content = path.read_bytes()
        if (offset := content.find(needle if path == segment else b"Subject: contract")) >= 0:
            with path.open("r+b") as file:
                file.seek(offset)
                file.write(bytes(16))


def run_scenario(arguments: argparse.Namespace) -> str | None:
    with Cluster(arguments.base_port) as cluster:
        cluster.start_cluster()
        cluster.create_mailboxes([ADDRESS])
        body = "".join(f"{secrets.token_urlsafe(50)} \r\n" for _ in range(300))
        cluster.deliver_email(ADDRESS, "contract", body)
        time.sleep(0 if arguments.control else 10)
        cluster.deliver_email(ADDRESS, "last")
        time.sleep(1)
        cluster.kill_nodes(1, 2)
        cluster.stop_node(3)
        damage_email(cluster)
        cluster.start_node(3)
        wait_until(lambda: cluster.get_status().get("leaderless_shards"), 60, "storage3 to start")
        time.sleep(5)

        def has_placeholder() -> bool:
            print(cluster.run_command("cluster", "force-recover", "--accept-data-loss", check=False)[1].get("groups"), flush=True)
            try:
                return any("[Lost to disk damage]" in email for email in fetch_emails(cluster))
            except (OSError, imaplib.IMAP4.error):
                return False

        wait_until(has_placeholder, 90, "the salvage of storage3", 3)
        import_kept_mail(cluster, [1, 2])
        is_restored = any(body in email for email in fetch_emails(cluster))
        return None if is_restored else "the two intact replicas were discarded, and no kept Maildir has the email"


if __name__ == "__main__":
    run_main(run_scenario, __doc__, 22400)
