#!/usr/bin/env python3
"""Concurrent transactions with identical bytes and overlapping `+tag` recipients share one email, or store two.

Trigger: no fault and no retry. Two senders each send 200 times the same email, which has neither a Message-ID nor a Received
field. One names ops@. The other names ops@ and ops+pager@, which is the same mailbox, and every fourth time 40 further
mailboxes, which delay its completion. `--control` leaves ops+pager@ out.

Expected: "Each 250 stands for an email of its own", and a mailbox that is named twice gets one copy (docs/reference/protocols.md). So the
400 replies name 400 EMAILIDs, and INBOX has exactly those.

Got: some pairs of replies name one EMAILID, so an acknowledged email is lost. Other transactions are stored twice.
"""

import sys
from concurrent.futures import ThreadPoolExecutor

sys.dont_write_bytecode = True
from local_cluster import LocalCluster, build_email, run_reproduction

ADDRESS = "ops@example.com"
TRANSACTION_COUNT = 200
FURTHER_ADDRESSES = [f"user{index}@example.com" for index in range(40)]


def send_emails(cluster: LocalCluster, recipient_lists: list[list[str]]) -> list[str]:
    """Uses each of `recipient_lists` in turn. Returns the EMAILID in each 250 reply."""
    connection, email_ids = cluster.open_smtp(), []
    for index in range(TRANSACTION_COUNT):
        recipients = recipient_lists[index % len(recipient_lists)]
        outcome, text = connection.send_email(recipients, build_email("alert", identity="none"))[0]
        if outcome != "ok":
            raise RuntimeError(f"a transaction for {recipients} got {text}")
        email_ids.append(text.split()[-1])
    return email_ids


def reproduce_bug(options) -> str | None:
    with LocalCluster(options.base_port, storage_node_count=1, shard_count=1) as cluster:
        cluster.create_mailboxes([ADDRESS, *FURTHER_ADDRESSES])
        names = [ADDRESS] if options.control else [ADDRESS, "ops+pager@example.com"]
        senders = [[[ADDRESS]], [names, names, names, names + FURTHER_ADDRESSES]]
        with ThreadPoolExecutor(2) as pool:
            acknowledged_ids = sum(pool.map(lambda recipient_lists: send_emails(cluster, recipient_lists), senders), [])
        stored_ids = {message["email_id"] for message in cluster.open_imap(ADDRESS).list_messages("INBOX")}
        lost_count = len(acknowledged_ids) - len(stored_ids & set(acknowledged_ids))
        duplicate_count = len(stored_ids - set(acknowledged_ids))
        summary = (f"{len(acknowledged_ids)} transactions got 250 and INBOX has {len(stored_ids)} messages: {lost_count} replies have no "
                   f"email of their own, and {duplicate_count} emails are second copies that no reply names")
        print(summary)
        return summary if lost_count or duplicate_count else None


if __name__ == "__main__":
    run_reproduction(__doc__, reproduce_bug)
