#!/usr/bin/env python3
"""A repeated import still counts an email as existing if all of its several messages are marked `\\Deleted` (audit-3; EXP-4).

Trigger:  a client deletes an imported email by COPY to Trash and `\\Deleted`, and marks the copy in Trash too, without an expunge.
          The operator repeats the import. The client then closes both folders.
Expected: the import "brings back messages that the user has deleted or marked `\\Deleted` since".
Got:      it reports `existing: 1`, and the mailbox is empty after the CLOSE commands.
Control:  the client uses MOVE, so the email has one marked message.
"""

import sys

sys.dont_write_bytecode = True
from local_cluster import run_reproduction
from rules_support import Mailbox, create_cluster
from tools_support import write_maildir
from vault_backup import run_json

MARK_COMMAND = "STORE 1 +FLAGS (\\Deleted)"


def reproduce_bug(options) -> str | None:
    with create_cluster(options.base_port) as cluster:
        mailbox = Mailbox(cluster)
        source = write_maildir(cluster.directory / "source", {"INBOX": ["contract"]})
        run_json(cluster, "mailbox", "import", mailbox.address, "--maildir", source)
        move_commands = ("MOVE 1 Trash",) if options.control else ("COPY 1 Trash", MARK_COMMAND)
        mailbox.run_commands("SELECT INBOX", *move_commands, "SELECT Trash", MARK_COMMAND)
        result = run_json(cluster, "mailbox", "import", mailbox.address, "--maildir", source)
        mailbox.run_commands("SELECT INBOX", "CLOSE", "SELECT Trash", "CLOSE")
        emails = mailbox.list_emails()
    return None if emails == [("INBOX", "contract")] else f"the mailbox has {emails}; the repeated import returned {result}"


if __name__ == "__main__":
    run_reproduction(__doc__, reproduce_bug)
