#!/usr/bin/env python3
r"""SEARCH and `*` ignore an acknowledged message that the session has not been told of yet (client-6, REP-3).

Trigger: a session has INBOX selected, and another connection's APPEND gets OK with UID 2. In the control, the session sends NOOP before its command.
Expected, by scenario:
  search  `SEARCH SUBJECT second` finds the message.
  fetch   `UID FETCH * (FLAGS)` returns UID 2.
  store   `UID STORE 2:* +FLAGS (\Deleted)` marks UID 2, and not UID 1.
"""

import contextlib
import sys

sys.dont_write_bytecode = True
from local_cluster import LocalCluster, build_email, parse_fetch, run_reproduction

ADDRESS = "ann@example.com"


def reproduce(options) -> str | None:
    with LocalCluster(options.base_port, storage_node_count=1, shard_count=2) as cluster:
        cluster.create_mailboxes([ADDRESS])
        session = cluster.open_imap(ADDRESS)
        session.require_ok("APPEND INBOX", build_email("first"))
        session.require_ok("SELECT INBOX")
        with contextlib.closing(cluster.open_imap(ADDRESS, "frontend2")) as second_session:
            second_session.require_ok("APPEND INBOX", build_email("second"))
        if options.control:
            session.require_ok("NOOP")
        if options.scenario == "search":
            lines = session.require_ok("SEARCH SUBJECT second").lines
            return None if b"* SEARCH 2\r\n" in lines else f"SEARCH misses the acknowledged message: {lines}"
        if options.scenario == "fetch":
            lines = session.require_ok("UID FETCH * (FLAGS)").lines
            uids = [message["uid"] for line in lines if (message := parse_fetch(line))]
            return None if uids == [2] else f"UID FETCH * returns the UIDs {uids}: {lines}"
        session.require_ok(r"UID STORE 2:* +FLAGS (\Deleted)")
        session.require_ok("EXPUNGE")
        subjects = [message["subject"] for message in session.list_messages("INBOX")]
        return None if subjects == ["first"] else f"after the deletion of the UIDs 2:*, INBOX has {subjects} instead of ['first']"


if __name__ == "__main__":
    run_reproduction(__doc__, reproduce, ("search", "fetch", "store"))
