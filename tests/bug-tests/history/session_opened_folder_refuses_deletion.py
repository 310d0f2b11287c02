#!/usr/bin/env python3
"""An IMAP4rev2 client cannot delete a folder that a repair has filled, although it has opened the folder as the refusal asks (session-6).

Trigger: a repair moves an email from Junk to Work. A client that connects anew for each action, as webmail does, enables IMAP4rev2, opens Work
and lists its messages, and then deletes it. In the control, the client uses IMAP4rev1.
Expected: one of three attempts succeeds. The changelog says that only a folder which nobody has opened since the repair is protected.
"""

import contextlib
import sys

sys.dont_write_bytecode = True
from local_cluster import LocalCluster, run_reproduction
from outbox_support import commit_undo, create_rewind_point, deliver_email

ADDRESS = "ann@example.com"
ATTEMPT_COUNT = 3


def reproduce(options) -> str | None:
    with LocalCluster(options.base_port, storage_node_count=1, shard_count=2) as cluster:
        cluster.create_mailboxes([ADDRESS])
        rewind_point = create_rewind_point(cluster)
        cluster.set_filter('require "fileinto"; fileinto "Junk";')
        deliver_email(cluster, ADDRESS, "invoice")
        commit_undo(cluster, to=rewind_point, filter='require ["fileinto", "mailbox"]; fileinto :create "Work";')
        for _ in range(ATTEMPT_COUNT):
            with contextlib.closing(cluster.open_imap(ADDRESS)) as session:
                for command in ("NOOP" if options.control else "ENABLE IMAP4rev2", "SELECT Work", "FETCH 1:* (FLAGS ENVELOPE)", "CLOSE"):
                    session.require_ok(command)
                reply = session.execute("DELETE Work")
            if reply.outcome == "ok":
                return None
        return f"each of {ATTEMPT_COUNT} sessions has opened Work, and its DELETE got {reply.text!r}"


if __name__ == "__main__":
    run_reproduction(__doc__, reproduce)
