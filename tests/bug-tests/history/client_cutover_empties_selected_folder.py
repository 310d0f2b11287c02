#!/usr/bin/env python3
"""After an undo cancels a RENAME, a session that has the folder selected shows it as empty for ever (client-2, IMP-4, REP-3).

Trigger: the owner's session has Work selected. Another client renames it, and an undo cancels that client. Then an email is added to Work.
In the control, that client moves all messages to Trash.
Expected: after IDLE, the session lists the four messages of Work, or it gets BYE and so connects again.
"""

import contextlib
import sys

sys.dont_write_bytecode = True
from local_cluster import LocalCluster, build_email, run_reproduction
from outbox_support import commit_undo, create_rewind_point

ADDRESS = "ann@example.com"
INTRUDER_ADDRESS = "127.0.0.2"


def reproduce(options) -> str | None:
    with LocalCluster(options.base_port, storage_node_count=1, shard_count=2) as cluster:
        cluster.create_mailboxes([ADDRESS])
        owner = cluster.open_imap(ADDRESS)
        owner.require_ok("CREATE Work")
        for index in range(3):
            owner.require_ok("APPEND Work", build_email(f"old{index}"))
        owner.require_ok("SELECT Work")

        rewind_point = create_rewind_point(cluster)
        with contextlib.closing(cluster.open_imap(ADDRESS, source_address=INTRUDER_ADDRESS)) as intruder:
            for command in ("SELECT Work", "MOVE 1:* Trash") if options.control else ("RENAME Work Stolen",):
                intruder.require_ok(command)
        commit_undo(cluster, to=rewind_point, mailboxes=[ADDRESS], cancel_clients=[INTRUDER_ADDRESS])
        with contextlib.closing(cluster.open_imap(ADDRESS)) as second_session:
            second_session.require_ok("APPEND Work", build_email("later"))
            expected_count = len(second_session.list_messages("Work"))

        for command in ("IDLE", "NOOP", "UID FETCH 1:* (FLAGS)"):
            reply = owner.execute(command, idle_seconds=5)
            if reply.text.startswith("* BYE"):
                return None
            if reply.outcome != "ok":
                raise RuntimeError(f"{command}: {reply.text}")
        listed_count = sum(b" FETCH " in line for line in reply.lines)
        return None if listed_count == expected_count else f"Work has {expected_count} messages, but the session that selected it lists {listed_count}"


if __name__ == "__main__":
    run_reproduction(__doc__, reproduce)
