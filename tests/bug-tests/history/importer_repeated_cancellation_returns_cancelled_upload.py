#!/usr/bin/env python3
"""Cancelling an import again, after a later one has confirmed it, puts an intruder's cancelled upload into Junk (importer-3; UND-12).

Trigger: an intruder uploads a copy of an imported email, moves it and finds it by SEARCH. Undos cancel the import, cancel the
         intruder, and revert the first undo. A second import has the email too. An undo cancels only the first import.
Control: the first cancellation of the import and its revert are omitted.
Expected: the last undo changes no message.
Got: Junk has a second message of the email.
"""

import argparse
import sys

sys.dont_write_bytecode = True
from local_cluster import run_reproduction
from rules_support import Mailbox, build_email, create_cluster, create_snapshot
from tools_support import write_maildir
from vault_backup import run_json


def reproduce_bug(options: argparse.Namespace) -> str | None:
    with create_cluster(options.base_port) as cluster:
        mailbox = Mailbox(cluster)
        source = write_maildir(cluster.directory / "source", {"INBOX": ["shared"]})
        first_import = run_json(cluster, "mailbox", "import", mailbox.address, "--maildir", source)
        import_point, operation_ids = first_import["rewind_point"], [first_import["operation_id"]]
        intrusion_point = create_snapshot(cluster)
        mailbox.run_intruder_commands("SELECT INBOX", "FETCH 1 BODY.PEEK[]", ("APPEND Archive", build_email("shared")),
                                      "SELECT Archive", "MOVE 1 INBOX", "EXAMINE INBOX", "UID SEARCH SUBJECT shared")
        if not options.control:
            undo_id = mailbox.commit_undo(import_point, cancel_operations=operation_ids)
        mailbox.cancel_intruder(intrusion_point)
        if not options.control:
            mailbox.commit_undo(import_point, revert_undos=[undo_id])
        run_json(cluster, "mailbox", "import", mailbox.address, "--maildir", source)
        expected = mailbox.list_emails()
        mailbox.commit_undo(import_point, cancel_operations=operation_ids)
        actual = mailbox.list_emails()
        return None if actual == expected else f"the mailbox holds {actual}; expected {expected}"


if __name__ == "__main__":
    run_reproduction(__doc__, reproduce_bug)
