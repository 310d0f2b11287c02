#!/usr/bin/env python3
"""A delivery is applied with a `mailboxexists` result that a concurrent DELETE has made false.

Trigger: the filter files into Projects if that folder exists, and otherwise into Archive. Mail arrives while the user
creates and deletes Projects. The control runs the same commands between the deliveries.
Expected (docs/guide/filters.md: "the folders at that point of the mailbox's history"): no email reaches INBOX.
Got: emails in INBOX, which no order of the deliveries and commands gives.
"""

import sys
import threading

sys.dont_write_bytecode = True
from mail_cluster import Cluster, SmtpClient, build_email, require_equal, run_script

FILTER = """require ["fileinto", "mailbox"];
if mailboxexists "Projects" { fileinto "Projects"; } else { fileinto "Archive"; }
"""
MAILBOX = "ann@example.com"
EMAIL_COUNT = 200
MAX_COMMAND_COUNT = 5000


def toggle_folder(session, command_index):
    (session.delete if command_index % 2 else session.create)("Projects")


def find_violation(options):
    with Cluster(options.base_port) as cluster:
        cluster.create_mailboxes(MAILBOX)
        cluster.set_filter(FILTER)
        session = cluster.open_imap_session(MAILBOX)
        finished = threading.Event()

        def toggle_folder_repeatedly():
            for command_index in range(0 if options.control else MAX_COMMAND_COUNT):
                if not finished.is_set():
                    toggle_folder(session, command_index)

        user = threading.Thread(target=toggle_folder_repeatedly, daemon=True)
        user.start()
        with SmtpClient(cluster.frontend["lmtp_port"]) as client:
            for index in range(EMAIL_COUNT):
                (reply,) = client.send_email("sender@example.org", [MAILBOX], build_email(f"email {index}"))
                require_equal(reply[:3], "250", "reply to a delivery")
                if options.control:
                    toggle_folder(session, index)
        finished.set()
        user.join()
        count = cluster.count_messages(MAILBOX).get("INBOX", 0)
        return f"{count} of {EMAIL_COUNT} emails are in INBOX" if count else None


if __name__ == "__main__":
    run_script(find_violation)
