#!/usr/bin/env python3
"""After an unrelated undo, `mailbox restore` takes mail that was deleted from INBOX for mail of Junk (timeline-1, RST-1).

Trigger: a repair discards an email that the user has flagged, so it stays in INBOX. The user deletes it after that undo. A
         second undo cancels another client's CREATE. Then the operator restores
  folder: what was deleted from INBOX;
  all:    everything.
Control: there is no second undo.
Expected: the email returns to INBOX, because no undo has discarded it since its deletion.
Got: `folder` returns nothing, and `all` returns the flagged email to Junk.
"""

import argparse
import sys

sys.dont_write_bytecode = True
from local_cluster import run_reproduction
from rules_support import Mailbox, create_cluster, create_snapshot

DISCARDING_FILTER = 'if header :is "subject" "invoice" { discard; }'


def reproduce_bug(options: argparse.Namespace) -> str | None:
    with create_cluster(options.base_port) as cluster:
        mailbox = Mailbox(cluster)
        point = create_snapshot(cluster)
        mailbox.deliver_email("invoice")
        mailbox.run_commands("SELECT INBOX", "FETCH 1 BODY[]", "STORE 1 +FLAGS (\\Flagged)")
        mailbox.commit_undo(point, filter=DISCARDING_FILTER)
        if (emails := mailbox.list_emails()) != [("INBOX", "invoice")]:
            raise RuntimeError(f"after the first undo, the mailbox holds {emails}")
        mailbox.expunge_first_message("INBOX")
        point = create_snapshot(cluster)
        mailbox.run_intruder_commands("CREATE Unrelated")
        if not options.control:
            mailbox.cancel_intruder(point)
        if emails := mailbox.list_emails():
            raise RuntimeError(f"before the restore, the mailbox holds {emails}")
        arguments = ("--folder", "INBOX") if options.scenario == "folder" else ()
        result = cluster.run_command("mailbox", "restore", mailbox.address, *arguments)
        if result.returncode != 0:
            raise RuntimeError(f"`mailbox restore` exited with {result.returncode}: {result.stdout}{result.stderr}")
        emails = mailbox.list_emails()
        return None if emails == [("INBOX", "invoice")] else f"the mailbox holds {emails} after {result.stdout.strip()!r}"


if __name__ == "__main__":
    run_reproduction(__doc__, reproduce_bug, ("folder", "all"))
