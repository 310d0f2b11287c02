#!/usr/bin/env python3
"""A finished deferral returns with the shard's earlier leader, so a mailbox with room answers 452 for up to 2 hours.

Trigger: over SMTP without SIZE, one of two recipients has no room for an email. The operator raises its quota. The shard's
leader pauses, the retry finishes for both recipients, and the first node later leads again. The control finishes the retries
before the pause.
Expected (docs/reference/protocols.md: a deferral lasts until the retry has finished, and "a change of the shard's leader forgets" it):
the sender's next email is accepted.
Got: 452 4.2.2, because the node keeps the deferrals of its earlier term.
"""

import argparse
import os
import re
import signal
import sys
import time

sys.dont_write_bytecode = True
from mail_cluster import Cluster, SetupError, SmtpClient, build_email, require_equal, run_script, wait_until

SENDER = "news@example.org"
FULL_MAILBOX = "full@example.com"
RECIPIENTS = ["bob@example.com", FULL_MAILBOX]
EMAIL = build_email("issue", body=("x" * 98 + "\r\n") * 700)
MAX_ELECTION_COUNT = 12


def find_leader(cluster: Cluster) -> dict:
    terms = [
        (int(term), node)
        for node in cluster.nodes
        for path in cluster.cluster_directory.glob(f"logs/{node['name']}*")
        for term in re.findall(r"leads group shard-0 in term (\d+)", path.read_text())
    ]
    return max(terms, key=lambda item: item[0])[1]


def change_leader(cluster: Cluster, run_during_pause=lambda: None) -> None:
    leader = find_leader(cluster)
    os.kill(leader["pid"], signal.SIGSTOP)
    wait_until(lambda: find_leader(cluster) != leader, 30, "another leader")
    run_during_pause()
    os.kill(leader["pid"], signal.SIGCONT)
    time.sleep(4)


def send_recipient(client: SmtpClient, recipient: str) -> str:
    return wait_until(
        lambda: (reply := client.send_command(f"RCPT TO:<{recipient}>"))[:3] != "451" and reply, 30, "an answer to RCPT")


def retry_email(cluster: Cluster) -> None:
    pending = list(RECIPIENTS)

    def send_attempt() -> bool:
        with SmtpClient(cluster.frontend["smtp_port"], "EHLO mx.example.org") as client:
            client.send_command(f"MAIL FROM:<{SENDER}>")
            accepted = [recipient for recipient in pending if send_recipient(client, recipient).startswith("250")]
            client.connection.sendall(b"BDAT %d LAST\r\n" % len(EMAIL) + EMAIL)
            if client.read_reply().startswith("250"):
                pending[:] = [recipient for recipient in pending if recipient not in accepted]
        return not pending

    wait_until(send_attempt, 30, "a 250 for both recipients")


def find_violation(options: argparse.Namespace) -> str | None:
    with Cluster(options.base_port, shard_count=1) as cluster:
        cluster.create_mailboxes(*RECIPIENTS)
        cluster.run_command("mailbox", "set-quota", FULL_MAILBOX, "10KiB")
        first_leader = find_leader(cluster)
        with SmtpClient(cluster.frontend["smtp_port"], "EHLO mx.example.org") as client:
            require_equal(client.send_email(SENDER, RECIPIENTS, EMAIL), [""], "reply to the first attempt")
        cluster.run_command("mailbox", "set-quota", FULL_MAILBOX, "1GiB")
        if options.control:
            retry_email(cluster)
        change_leader(cluster, lambda: retry_email(cluster))
        for _ in range(MAX_ELECTION_COUNT):
            if find_leader(cluster) == first_leader:
                break
            change_leader(cluster)
        else:
            raise SetupError(f"{first_leader['name']} did not lead again")
        with SmtpClient(cluster.frontend["smtp_port"], "EHLO mx.example.org") as client:
            client.send_command(f"MAIL FROM:<{SENDER}>")
            reply = send_recipient(client, FULL_MAILBOX)
        return None if reply.startswith("250") else f"RCPT for a mailbox that uses 70 KB of 1 GiB got: {reply}"


if __name__ == "__main__":
    run_script(find_violation)
