#!/usr/bin/env python3
"""Cancelling an import brings back a duplicate that an earlier undo has removed (timeline-4, P2).

Trigger: an intruder uploads a copy of an imported email, the owner lists it, and an undo cancels that client. A second
         import has the email too, and an undo cancels only the first import.
Control: the intruder only creates a folder.
Expected: the second undo leaves the one message in INBOX.
Got: Junk has the email too.
"""

import argparse
import sys

sys.dont_write_bytecode = True
from local_cluster import build_email, run_reproduction
from rules_support import Mailbox, create_cluster, create_snapshot
from tools_support import write_maildir
from vault_backup import run_json


def reproduce_bug(options: argparse.Namespace) -> str | None:
    with create_cluster(options.base_port) as cluster:
        mailbox = Mailbox(cluster)
        source = write_maildir(cluster.directory / "source", {"INBOX": ["shared"]})
        first_import = run_json(cluster, "mailbox", "import", mailbox.address, "--maildir", source)
        point = create_snapshot(cluster)
        command = "CREATE Unrelated" if options.control else ("APPEND Archive", build_email("shared"))
        mailbox.run_intruder_commands("SELECT INBOX", "FETCH 1 BODY.PEEK[]", command)
        mailbox.list_emails()
        mailbox.cancel_intruder(point)
        run_json(cluster, "mailbox", "import", mailbox.address, "--maildir", source)
        expected = mailbox.list_emails()
        mailbox.commit_undo(first_import["rewind_point"], cancel_operations=[first_import["operation_id"]])
        actual = mailbox.list_emails()
        return None if actual == expected else f"the mailbox holds {actual}; expected {expected}"


if __name__ == "__main__":
    run_reproduction(__doc__, reproduce_bug)
