#!/usr/bin/env python3
"""`mailbox restore` returns discarded phishing to INBOX if an earlier restore had returned it.

Trigger: the user lists and expunges an email, a restore returns it, and the user expunges it again. A repair discards it, and a second restore follows.
Control: there is no first restore.
Expected: the email returns to Junk. Got: it returns to INBOX.
"""

import argparse
import sys

sys.dont_write_bytecode = True
from local_cluster import run_reproduction
from rules_support import Mailbox, create_cluster, create_snapshot


def reproduce_bug(options: argparse.Namespace) -> str | None:
    with create_cluster(options.base_port) as cluster:
        mailbox = Mailbox(cluster)
        point = create_snapshot(cluster)
        mailbox.deliver_email("phishing")
        mailbox.list_emails()
        mailbox.expunge_first_message("INBOX")
        if not options.control:
            mailbox.restore_mail()
            mailbox.expunge_first_message("INBOX")
        mailbox.commit_undo(point, filter="discard;")
        mailbox.restore_mail()
        emails = mailbox.list_emails()
        return None if emails == [("Junk", "phishing")] else f"after the restore, the mailbox holds {emails}"


if __name__ == "__main__":
    run_reproduction(__doc__, reproduce_bug)
