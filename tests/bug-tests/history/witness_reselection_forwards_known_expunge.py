#!/usr/bin/env python3
"""After a further SELECT, a UID range moves a repaired message whose expunge the session has read (witness-5; RUL-10).

Trigger:  Work has the UIDs 1 to 3, and an undo returns UID 2 to INBOX. A session reads that expunge, selects INBOX and then Work again,
          and sends `UID MOVE 1:3 Archive` for the two messages that Work has.
Expected: "A session counts as having learned that from the reported expunge", so the repaired email stays in INBOX.
Got:      it moves from INBOX to Archive.
Control:  the session does not select a folder again.
"""

import sys

sys.dont_write_bytecode = True
from local_cluster import build_email, run_reproduction
from rules_support import Mailbox, create_cluster, create_snapshot


def reproduce_bug(options) -> str | None:
    with create_cluster(options.base_port) as cluster:
        mailbox = Mailbox(cluster)
        mailbox.deliver_email("repaired")
        mailbox.run_commands("CREATE Work", ("APPEND Work", build_email("first")))
        point = create_snapshot(cluster)
        mailbox.run_intruder_commands("SELECT INBOX", "MOVE 1 Work")
        mailbox.run_commands(("APPEND Work", build_email("third")))
        session = cluster.open_imap(mailbox.address)
        session.require_ok("SELECT Work")
        session.require_ok("UID FETCH 1:* (FLAGS)")
        mailbox.cancel_intruder(point)
        assert b"* 2 EXPUNGE\r\n" in session.require_ok("NOOP").lines
        if not options.control:
            session.require_ok("SELECT INBOX")
            assert b"* 2 EXISTS\r\n" in session.require_ok("SELECT Work").lines
        lines = session.require_ok("UID MOVE 1:3 Archive").lines
        emails = mailbox.list_emails()
    return None if ("INBOX", "repaired") in emails else f"the mailbox has {emails} after the responses {lines}"


if __name__ == "__main__":
    run_reproduction(__doc__, reproduce_bug)
