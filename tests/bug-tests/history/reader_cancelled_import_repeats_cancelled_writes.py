#!/usr/bin/env python3
"""Cancelling an import brings back an intruder's writes that an earlier undo has cancelled (reader-2; UND-10, UND-2).

Trigger: an intruder changes an imported email, and one undo cancels that client. A second import has the email too, and
         a later undo cancels only the first import. The intruder
  flags:        replaces the flags; the second import precedes the first undo;
  copy:         copies the email to Archive; likewise;
  deleted-copy: copies it to Archive and expunges that copy; the second import follows the first undo.
Control: for `flags` and `copy`, the second import follows the first undo. For `deleted-copy`, the intruder leaves the copy.
Expected: the second undo leaves the email's message and flags as they are.
Got: the message has the intruder's flags, or Archive has the intruder's copy.
"""

import argparse
import sys

sys.dont_write_bytecode = True
from local_cluster import run_reproduction
from rules_support import Mailbox, create_cluster, create_snapshot
from timeline_cancelled_import_drops_owners_flags import list_flags
from tools_support import write_maildir
from vault_backup import run_json


def reproduce_bug(options: argparse.Namespace) -> str | None:
    is_copy_deleted = options.scenario == "deleted-copy" and not options.control
    is_import_before_undo = options.scenario != "deleted-copy" and not options.control
    with create_cluster(options.base_port) as cluster:
        mailbox = Mailbox(cluster)
        source = write_maildir(cluster.directory / "source", {"INBOX": ["shared"]})
        first_import = run_json(cluster, "mailbox", "import", mailbox.address, "--maildir", source)
        mailbox.run_commands("SELECT INBOX", "STORE 1 +FLAGS (\\Flagged Paid)")
        point = create_snapshot(cluster)
        mailbox.run_intruder_commands("SELECT INBOX", "STORE 1 FLAGS (Intruder)" if options.scenario == "flags" else "COPY 1 Archive")
        if is_copy_deleted:
            mailbox.run_intruder_commands("SELECT Archive", "STORE 1 +FLAGS (\\Deleted)", "EXPUNGE")
        if is_import_before_undo:
            run_json(cluster, "mailbox", "import", mailbox.address, "--maildir", source)
        mailbox.cancel_intruder(point)
        if not is_import_before_undo:
            run_json(cluster, "mailbox", "import", mailbox.address, "--maildir", source)
        expected = list_flags(mailbox)
        mailbox.commit_undo(first_import["rewind_point"], cancel_operations=[first_import["operation_id"]])
        actual = list_flags(mailbox)
        return None if actual == expected else f"the email's messages are {actual}; expected {expected}"


if __name__ == "__main__":
    run_reproduction(__doc__, reproduce_bug, ("flags", "copy", "deleted-copy"))
