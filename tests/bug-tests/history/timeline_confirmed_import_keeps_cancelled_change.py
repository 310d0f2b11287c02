#!/usr/bin/env python3
"""Cancelling an import and an intruder together misplaces an email that a later import has confirmed (timeline-2, timeline-4).

Trigger: an email is imported into Work. A second import has it too, and one undo cancels the first import and an intruder. Between the imports:
  uploaded: the intruder uploads a copy, and the owner lists it;
  reverted: the intruder moves it to Trash, an undo cancels that, and is reverted;
  renamed:  the intruder renames Work;
  followed: the intruder moves it to Trash, and the owner renames Work to Projects.
Control: the undo cancels only the intruder.
Expected: one message, in Work, or in `followed` in Projects.
Got: a second one in Junk, or the only one in Trash, INBOX or Work.
"""

import argparse
import sys

sys.dont_write_bytecode = True
from local_cluster import build_email, run_reproduction
from rules_support import INTRUDER_ADDRESS, Mailbox, create_cluster, create_snapshot
from tools_support import write_maildir
from vault_backup import run_json


def reproduce_bug(options: argparse.Namespace) -> str | None:
    with create_cluster(options.base_port) as cluster:
        mailbox = Mailbox(cluster)
        source = write_maildir(cluster.directory / "source", {"INBOX": [], "Work": ["shared"]})
        point = create_snapshot(cluster)
        first_import = run_json(cluster, "mailbox", "import", mailbox.address, "--maildir", source)
        if options.scenario == "uploaded":
            mailbox.run_intruder_commands("SELECT Work", "FETCH 1 BODY.PEEK[]", ("APPEND Archive", build_email("shared")))
            mailbox.list_emails()
        elif options.scenario == "renamed":
            mailbox.run_intruder_commands("RENAME Work Hacked")
        else:
            mailbox.run_intruder_commands("SELECT Work", "MOVE 1 Trash")
        if options.scenario == "reverted":
            mailbox.commit_undo(point, revert_undos=[mailbox.cancel_intruder(point)])
        elif options.scenario == "followed":
            mailbox.run_commands("RENAME Work Projects")
        run_json(cluster, "mailbox", "import", mailbox.address, "--maildir", source)
        mailbox.commit_undo(point, cancel_clients=[INTRUDER_ADDRESS], cancel_operations=[] if options.control else [first_import["operation_id"]])
        expected = [("Projects" if options.scenario == "followed" else "Work", "shared")]
        actual = mailbox.list_emails()
        return None if actual == expected else f"the mailbox holds {actual}; expected {expected}"


if __name__ == "__main__":
    run_reproduction(__doc__, reproduce_bug, ("uploaded", "reverted", "renamed", "followed"))
