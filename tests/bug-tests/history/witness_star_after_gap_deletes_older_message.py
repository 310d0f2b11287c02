#!/usr/bin/env python3
r"""A write to `N:*` skips an unannounced message and hits an older one if UID N was expunged (witness-2, REP-3; the rest of client-6).

Trigger:  INBOX has UID 1, and UID 2 was expunged. A session selects it, and another connection's APPEND gets OK with UID 3.
          The session sends `UID STORE 2:* +FLAGS (\Deleted)` and EXPUNGE, or in scenario `move` `UID MOVE 2:* Trash`.
Expected: the command applies to UID 3, so INBOX keeps only UID 1.
Got:      it applies to UID 1, so INBOX keeps only UID 3.
Control:  the session sends NOOP first.
"""

import sys

sys.dont_write_bytecode = True
from local_cluster import build_email, run_reproduction
from rules_support import Mailbox, create_cluster

COMMANDS_BY_SCENARIO = {"store": (r"UID STORE 2:* +FLAGS (\Deleted)", "EXPUNGE"), "move": ("UID MOVE 2:* Trash",)}


def reproduce_bug(options) -> str | None:
    with create_cluster(options.base_port) as cluster:
        mailbox = Mailbox(cluster)
        mailbox.run_commands(("APPEND INBOX", build_email("old")), ("APPEND INBOX", build_email("expunged")),
                             "SELECT INBOX", r"UID STORE 2 +FLAGS (\Deleted)", "EXPUNGE")
        session = cluster.open_imap(mailbox.address)
        session.require_ok("SELECT INBOX")
        mailbox.run_commands(("APPEND INBOX", build_email("new")))
        if options.control:
            session.require_ok("NOOP")
        for command in COMMANDS_BY_SCENARIO[options.scenario]:
            session.require_ok(command)
        subjects = [message["subject"] for message in session.list_messages("INBOX")]
    return None if subjects == ["old"] else f"after the removal of the UIDs 2:*, INBOX has {subjects} instead of ['old']"


if __name__ == "__main__":
    run_reproduction(__doc__, reproduce_bug, tuple(COMMANDS_BY_SCENARIO))
