#!/usr/bin/env python3
"""Cancelling an import takes back what the owner did to an email that a later import has confirmed (timeline-2, P1).

Trigger: an intruder moves an imported email to Trash, and an undo cancels that client. The owner then
  flags:   adds \\Flagged, \\Answered and a keyword;
  deleted: copies the email to Archive, and expunges it from INBOX.
         A second import has the email too, and an undo cancels only the first import.
Control: the intruder only creates a folder.
Expected: the second undo leaves the email's messages and flags as they are.
Got: the flags are those from before the intruder's MOVE, or the email is in both INBOX and Archive.
"""

import argparse
import contextlib
import sys

sys.dont_write_bytecode = True
from local_cluster import run_reproduction
from rules_support import Mailbox, create_cluster, create_snapshot
from tools_support import write_maildir
from vault_backup import run_json

COMMANDS_BY_SCENARIO = {
    "flags": ("STORE 1 +FLAGS (\\Flagged \\Answered Paid)",),
    "deleted": ("FETCH 1 BODY[]", "COPY 1 Archive", "STORE 1 +FLAGS (\\Deleted)", "EXPUNGE"),
}


def list_flags(mailbox: Mailbox) -> list[tuple[str, list[str]]]:
    """Returns the folder and the flags of each message of the imported email."""
    with contextlib.closing(mailbox.cluster.open_imap(mailbox.address)) as session:
        return [(folder, message["flags"]) for folder in ("INBOX", "Archive", "Trash", "Junk")
                for message in session.list_messages(folder) if message["subject"] == "shared"]


def reproduce_bug(options: argparse.Namespace) -> str | None:
    with create_cluster(options.base_port) as cluster:
        mailbox = Mailbox(cluster)
        source = write_maildir(cluster.directory / "source", {"INBOX": ["shared"]})
        first_import = run_json(cluster, "mailbox", "import", mailbox.address, "--maildir", source)
        point = create_snapshot(cluster)
        mailbox.run_intruder_commands("SELECT INBOX", "CREATE Unrelated" if options.control else "MOVE 1 Trash")
        mailbox.cancel_intruder(point)
        mailbox.run_commands("SELECT INBOX", *COMMANDS_BY_SCENARIO[options.scenario])
        run_json(cluster, "mailbox", "import", mailbox.address, "--maildir", source)
        expected = list_flags(mailbox)
        mailbox.commit_undo(first_import["rewind_point"], cancel_operations=[first_import["operation_id"]])
        actual = list_flags(mailbox)
        return None if actual == expected else f"the email's messages are {actual}; expected {expected}"


if __name__ == "__main__":
    run_reproduction(__doc__, reproduce_bug, tuple(COMMANDS_BY_SCENARIO))
