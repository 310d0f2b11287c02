#!/usr/bin/env python3
r"""A SELECT whose line exceeds 1 MiB gets BAD and leaves the previous folder selected.

Trigger: with INBOX selected, a client pipelines SELECT of a quoted name of 1,100,000 bytes, STORE 1:* +FLAGS \Deleted and
EXPUNGE. The control sends the same name as a literal.
Expected: OK [CLOSED] before the BAD, and INBOX keeps its message (docs/reference/protocols.md, "SELECT or EXAMINE fails").
Got: no [CLOSED], and INBOX is empty.
"""

import sys

sys.dont_write_bytecode = True
from harness import Cluster, build_email, run_script

ADDRESS = "user@example.com"
NAME = "a" * 1_100_000


def check_behaviour(cluster: Cluster, control: bool) -> str | None:
    cluster.create_mailboxes(ADDRESS)
    session = cluster.open_session(ADDRESS)
    session.append_email("INBOX", build_email("first"))
    session.require_ok("SELECT INBOX")
    argument = f"{{{len(NAME)}+}}\r\n{NAME}" if control else f'"{NAME}"'
    replies = session.run_commands(f"SELECT {argument}", r"STORE 1:* +FLAGS (\Deleted)", "EXPUNGE")
    print([reply.status for reply in replies])
    return None if session.list_subjects("INBOX") == ["first"] else "the commands after the refused SELECT emptied INBOX"


run_script(check_behaviour, 25200)
