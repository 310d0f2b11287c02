#!/usr/bin/env python3
"""An outside sender's email can carry the header field that marks an undo notice.

Trigger: an email with `X-Mailrewind-Undo: u1`. The control has no such field.
Expected: a search for that field finds only real notices. Got: it finds the sender's email; only `$UndoNotice` differs.
"""

import sys

sys.dont_write_bytecode = True
from local_cluster import LocalCluster, build_email, run_reproduction

ADDRESS = "user@example.com"


def reproduce_bug(options) -> str | None:
    with LocalCluster(options.base_port, storage_node_count=1) as cluster:
        cluster.create_mailboxes([ADDRESS])
        field = b"" if options.control else b"X-Mailrewind-Undo: u1\r\n"
        cluster.open_smtp().send_email([ADDRESS], field + build_email("Your mailbox was repaired"))
        session = cluster.open_imap(ADDRESS)
        session.require_ok("SELECT INBOX")
        session.require_ok("SEARCH RETURN (SAVE) HEADER X-Mailrewind-Undo u1")
        session.require_ok("COPY $ Archive")
        return "the sender's email has the header of a notice" if session.list_messages("Archive") else None


if __name__ == "__main__":
    run_reproduction(__doc__, reproduce_bug)
