#!/usr/bin/env python3
"""Cancelling an import removes an email that a later import has too, if the source has it in two folders (importer-1; P1, UND-12).

Trigger: the source has equal files in INBOX and Work. After the first import, the owner moves the message in Work to Archive, and
         the one in INBOX to Work. A second import of the same source reports both files as existing. The owner deletes the message in Work.
         An undo cancels only the first import.
Control: the owner moves the messages after the second import.
Expected: the undo changes no message, because the second import is in force.
Got: the mailbox has no message of the email.
"""

import argparse
import sys

sys.dont_write_bytecode = True
from local_cluster import run_reproduction
from rules_support import Mailbox, create_cluster
from tools_support import write_maildir
from vault_backup import run_json

MOVE_COMMANDS = ("SELECT Work", "MOVE 1 Archive", "SELECT INBOX", "MOVE 1 Work")


def reproduce_bug(options: argparse.Namespace) -> str | None:
    with create_cluster(options.base_port) as cluster:
        mailbox = Mailbox(cluster)
        source = write_maildir(cluster.directory / "source", {"INBOX": ["shared"], "Work": ["shared"]}, uid_validity=1000)
        first_import = run_json(cluster, "mailbox", "import", mailbox.address, "--maildir", source)
        if not options.control:
            mailbox.run_commands(*MOVE_COMMANDS)
        run_json(cluster, "mailbox", "import", mailbox.address, "--maildir", source)
        if options.control:
            mailbox.run_commands(*MOVE_COMMANDS)
        mailbox.expunge_first_message("Work")
        expected = mailbox.list_emails()
        mailbox.commit_undo(first_import["rewind_point"], cancel_operations=[first_import["operation_id"]])
        actual = mailbox.list_emails()
        return None if actual == expected else f"the mailbox holds {actual}; expected {expected}"


if __name__ == "__main__":
    run_reproduction(__doc__, reproduce_bug)
