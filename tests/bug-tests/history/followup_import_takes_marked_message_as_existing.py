#!/usr/bin/env python3
"""An import still takes a message with \\Deleted for the unmarked one, so the next CLOSE removes the email (followup-1; EXP-4).

Trigger:  a client marks a message \\Deleted. The operator imports a source that has it unmarked, and the client then sends CLOSE.
          Scenario `imported`: the same Maildir brought the message. Scenario `deleted`: the source is a repeated export that keeps the
          email as deleted mail, and the marked message is an upload with the same bytes and date.
Expected: "A repeated import brings back messages that the user has deleted or marked `\\Deleted` since" (guide/migration).
Got:      the import stores nothing and exits with 0. After CLOSE the mailbox lacks the email.
Control:  the client expunges before the import.
"""

import contextlib
import sys

sys.dont_write_bytecode = True
from local_cluster import build_email, run_reproduction
from meter_support import LoggedCluster
from tools_support import run_imap_commands, write_maildir
from vault_backup import list_subjects, run_json

ADDRESS = "ann@example.com"
MARK_COMMANDS = ("SELECT INBOX", "STORE 1 +FLAGS (\\Deleted)")


def append_email(cluster) -> None:
    with contextlib.closing(cluster.open_imap(ADDRESS)) as session:
        session.require_ok('APPEND INBOX "01-Jan-2026 10:00:00 +0000"', build_email("contract"))


def reproduce_bug(options) -> str | None:
    with LoggedCluster(options.base_port, shard_count=1) as cluster:
        cluster.create_mailboxes([ADDRESS])
        maildir = cluster.directory / "maildir"
        if options.scenario == "imported":
            run_json(cluster, "mailbox", "import", ADDRESS, "--maildir", write_maildir(maildir, {"INBOX": ["contract"]}))
        else:
            append_email(cluster)
            run_json(cluster, "mailbox", "export", ADDRESS, "--maildir", maildir)
            run_imap_commands(cluster, ADDRESS, *MARK_COMMANDS, "EXPUNGE")
            run_json(cluster, "mailbox", "export", ADDRESS, "--maildir", maildir)
            append_email(cluster)
        run_imap_commands(cluster, ADDRESS, *MARK_COMMANDS, "EXPUNGE" if options.control else "NOOP")
        result = run_json(cluster, "mailbox", "import", ADDRESS, "--maildir", maildir)
        run_imap_commands(cluster, ADDRESS, "SELECT INBOX", "CLOSE")
        return None if list_subjects(cluster, ADDRESS) == {"INBOX": ["contract"]} else f"the import's result was {result}; the mailbox is empty"


if __name__ == "__main__":
    run_reproduction(__doc__, reproduce_bug, ("imported", "deleted"))
