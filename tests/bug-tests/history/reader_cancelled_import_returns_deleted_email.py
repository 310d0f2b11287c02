#!/usr/bin/env python3
"""Cancelling an import brings back an email that the owner has read and deleted (reader-4; P1, RUL-3).

Trigger: an intruder moves an imported email to Trash by COPY and EXPUNGE, the owner empties Trash, and an undo cancels the
         intruder. A second import has the email too. The owner reads it in INBOX, and
  expunge: expunges it;
  trash:   moves it to Trash.
         An undo cancels only the first import.
Control: the owner does not empty Trash before the first undo.
Expected: the second undo changes no message.
Got: the email is in INBOX again.
"""

import argparse
import sys

sys.dont_write_bytecode = True
from local_cluster import run_reproduction
from rules_support import Mailbox, create_cluster, create_snapshot
from tools_support import write_maildir
from vault_backup import run_json

EXPUNGE_COMMANDS = ("STORE 1 +FLAGS (\\Deleted)", "EXPUNGE")
COMMANDS_BY_SCENARIO = {"expunge": EXPUNGE_COMMANDS, "trash": ("MOVE 1 Trash",)}


def reproduce_bug(options: argparse.Namespace) -> str | None:
    with create_cluster(options.base_port) as cluster:
        mailbox = Mailbox(cluster)
        source = write_maildir(cluster.directory / "source", {"INBOX": ["shared"]})
        first_import = run_json(cluster, "mailbox", "import", mailbox.address, "--maildir", source)
        point = create_snapshot(cluster)
        mailbox.run_intruder_commands("SELECT INBOX", "COPY 1 Trash", *EXPUNGE_COMMANDS)
        if not options.control:
            mailbox.expunge_first_message("Trash")
        mailbox.cancel_intruder(point)
        run_json(cluster, "mailbox", "import", mailbox.address, "--maildir", source)
        if (emails := mailbox.list_emails()) != [("INBOX", "shared")]:
            raise RuntimeError(f"after the second import, the mailbox holds {emails}")
        mailbox.run_commands("SELECT INBOX", "FETCH 1 BODY[]", *COMMANDS_BY_SCENARIO[options.scenario])
        expected = mailbox.list_emails()
        mailbox.commit_undo(first_import["rewind_point"], cancel_operations=[first_import["operation_id"]])
        actual = mailbox.list_emails()
        return None if actual == expected else f"the mailbox holds {actual}; expected {expected}"


if __name__ == "__main__":
    run_reproduction(__doc__, reproduce_bug, tuple(COMMANDS_BY_SCENARIO))
