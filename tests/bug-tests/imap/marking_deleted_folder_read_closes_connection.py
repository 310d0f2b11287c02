#!/usr/bin/env python3
r"""Marking a large selected folder read after another session has deleted it ends the connection.

Trigger: session A has a folder of 2,048 messages selected, session B deletes it, and A sends STORE 1:* +FLAGS \Seen.
The control stores \Flagged.
Expected: a tagged reply, and then the expunges; the connection stays open (docs/reference/protocols.md, Failures).
Got: BYE [UNAVAILABLE], which says that the command may have been applied, although nothing was.
"""

import sys

sys.dont_write_bytecode = True
from harness import Cluster, build_email, run_script

ADDRESS = "user@example.com"


def check_behaviour(cluster: Cluster, control: bool) -> str | None:
    cluster.create_mailboxes(ADDRESS)
    session = cluster.open_session(ADDRESS)
    session.require_ok("CREATE Large")
    session.append_email("Large", build_email("message"))
    session.require_ok("SELECT Large")
    for _ in range(11):
        session.require_ok("COPY 1:* Large")
    cluster.open_session(ADDRESS, 1).require_ok("DELETE Large")
    reply = session.run_command(r"STORE 1:* +FLAGS.SILENT " + (r"(\Flagged)" if control else r"(\Seen)"))
    print(reply.status, reply.text, reply.untagged[-1:])
    return "the connection was closed" if reply.status == "CLOSED" else None


run_script(check_behaviour, 25200)
