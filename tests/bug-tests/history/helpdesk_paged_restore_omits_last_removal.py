#!/usr/bin/env python3
"""A restore of several pages omits the last removal of an email that a deleted folder also held (helpdesk-5, RST-1).

Trigger: the user deletes 210 folders, of which the first has a copy of an email, and then expunges the email from INBOX.
Control: 10 folders, which fit into one page.
Expected: "The last one returns, and one to each deleted folder that held it" (docs/guide/deleted-mail.md), as the dry run counts.
Got: INBOX stays empty.
"""

import argparse
import sys

sys.dont_write_bytecode = True
from local_cluster import run_reproduction
from rules_support import Mailbox, create_cluster


def reproduce_bug(options: argparse.Namespace) -> str | None:
    with create_cluster(options.base_port) as cluster:
        mailbox = Mailbox(cluster)
        mailbox.deliver_email("contract")
        folders = [f"Client{index:03}" for index in range(10 if options.control else 210)]
        mailbox.run_commands(*(f"CREATE {name}" for name in folders), "SELECT INBOX", f"COPY 1 {folders[0]}",
                             *(f"DELETE {name}" for name in folders))
        mailbox.expunge_first_message("INBOX")
        expected_count = mailbox.restore_mail(dry_run=True)["message_count"]
        mailbox.restore_mail()
        emails = mailbox.list_emails()
        if emails != [(folders[0], "contract"), ("INBOX", "contract")]:
            return f"the dry run counted {expected_count} messages, and the restore returned {emails}"
        return None


if __name__ == "__main__":
    run_reproduction(__doc__, reproduce_bug)
