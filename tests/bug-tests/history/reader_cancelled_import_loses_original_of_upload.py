#!/usr/bin/env python3
"""Cancelling an import removes an email that a later import has too, if the owner has uploaded a copy (reader-1; P1, UND-12).

Trigger: the owner moves an imported email from INBOX to Archive, and uploads a copy to INBOX. A second import has the email too. Then
  deleted: the owner deletes the copy in INBOX, and keeps the original;
  kept:    the owner keeps both.
         An undo cancels only the first import.
Control: the owner makes the copy with COPY.
Expected: the undo changes no message, because the second import is in force.
Got: the message in Archive is gone. In `deleted`, the mailbox has no message of the email.
"""

import argparse
import sys

sys.dont_write_bytecode = True
from local_cluster import build_email, run_reproduction
from rules_support import Mailbox, create_cluster
from tools_support import write_maildir
from vault_backup import run_json


def reproduce_bug(options: argparse.Namespace) -> str | None:
    with create_cluster(options.base_port) as cluster:
        mailbox = Mailbox(cluster)
        source = write_maildir(cluster.directory / "source", {"INBOX": ["shared"]})
        first_import = run_json(cluster, "mailbox", "import", mailbox.address, "--maildir", source)
        copy_command = "COPY 1 INBOX" if options.control else ("APPEND INBOX", build_email("shared"))
        mailbox.run_commands("SELECT INBOX", "MOVE 1 Archive", "SELECT Archive", "FETCH 1 BODY[]", copy_command)
        run_json(cluster, "mailbox", "import", mailbox.address, "--maildir", source)
        if options.scenario == "deleted":
            mailbox.expunge_first_message("INBOX")
        expected = mailbox.list_emails()
        mailbox.commit_undo(first_import["rewind_point"], cancel_operations=[first_import["operation_id"]])
        actual = mailbox.list_emails()
        return None if actual == expected else f"the mailbox holds {actual}; expected {expected}"


if __name__ == "__main__":
    run_reproduction(__doc__, reproduce_bug, ("deleted", "kept"))
