#!/usr/bin/env python3
"""A negated range up to `*` matches an unannounced message (witness-7).

Trigger:  a session has selected INBOX with two messages, and another connection appends a third. The session sends `SEARCH NOT 2:*`.
Expected: the result is 1, with or without the third message.
Got:      the result is 1 and 3.
Control:  the session sends NOOP first.
"""

import sys

sys.dont_write_bytecode = True
from local_cluster import build_email, run_reproduction
from rules_support import Mailbox, create_cluster


def reproduce_bug(options) -> str | None:
    with create_cluster(options.base_port) as cluster:
        mailbox = Mailbox(cluster)
        mailbox.run_commands(("APPEND INBOX", build_email("first")), ("APPEND INBOX", build_email("second")))
        session = cluster.open_imap(mailbox.address)
        session.require_ok("SELECT INBOX")
        mailbox.run_commands(("APPEND INBOX", build_email("third")))
        if options.control:
            session.require_ok("NOOP")
        lines = session.require_ok("SEARCH NOT 2:*").lines
    return None if b"* SEARCH 1\r\n" in lines else f"SEARCH NOT 2:* returns {lines}"


if __name__ == "__main__":
    run_reproduction(__doc__, reproduce_bug)
