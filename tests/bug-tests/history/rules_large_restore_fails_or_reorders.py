#!/usr/bin/env python3
"""A restore that exceeds one window of removals fails, or changes the order of a folder (RST-1). The nodes have 512 MiB of heap.

Trigger: a client's COPY loop has multiplied the messages of the folder Copies, and the user deletes it.
  memory: Copies held 524,288 messages of one email. The user has also expunged an email in Sent, and only Sent is restored.
  order:  Copies held 256 messages of each of 400 emails. The deleted folder Ordered held 20 of them, the latest email first.
Control: Copies held 4 messages of each email.
Expected: the mail returns, in the order in which it had entered its folder.
Got: every restore of the mailbox fails for lack of memory; or each window of email ids has an order of its own.
"""

import argparse
import sys

sys.dont_write_bytecode = True
from local_cluster import AdminError, build_email, run_reproduction
from rules_support import Mailbox, create_cluster


def reproduce_bug(options: argparse.Namespace) -> str | None:
    email_count, doubling_count, folder = (1, 19, "Sent") if options.scenario == "memory" else (400, 8, "Ordered")
    with create_cluster(options.base_port) as cluster:
        mailbox = Mailbox(cluster)
        session = cluster.open_imap(mailbox.address)
        session.socket.settimeout(600)
        mailbox.run_commands("CREATE Copies", "CREATE Ordered", ("APPEND Sent", build_email("contract")),
                             *(("APPEND Copies", build_email(f"bulk{index}")) for index in range(email_count)),
                             "SELECT Copies", *(f"COPY {number} Ordered" for number in range(email_count, 0, -20)))
        expected = [message["subject"] for message in session.list_messages(folder)]
        for command in ("SELECT Copies", *["COPY 1:* Copies"] * (2 if options.control else doubling_count), "SELECT INBOX",
                        "DELETE Copies", "DELETE Ordered"):
            session.require_ok(command)
        mailbox.expunge_first_message("Sent")
        try:
            mailbox.restore_mail(folder=folder)
        except AdminError as error:
            return f"the restore of {folder} failed: {error.body}"
        subjects = [message["subject"] for message in session.list_messages(folder)]
        return None if subjects == expected else f"{folder} held {expected}, and now holds {subjects}"


if __name__ == "__main__":
    run_reproduction(__doc__, reproduce_bug, ("memory", "order"))
