#!/usr/bin/env python3
"""A mailbox gets a second follow-up notice for one undo, because the record of the first expires before the forwarding does.

Trigger: no fault. With `--retention 10s`, an undo moves two messages from Junk to INBOX. A client deletes the first by its old
UID, and gets a follow-up notice. A second undo stays open, which holds the horizon. After the retention window the client
deletes the other message by its old UID. With `--control` it does so at once.

Expected: the new follow-up notice replaces that undo's previous one (docs/design/undo-rules.md, "Clients that are behind").

Got: INBOX has two follow-up notices of the same undo.
"""

import sys
import time

sys.dont_write_bytecode = True
from local_cluster import LocalCluster, build_email, run_reproduction

ADDRESS = "user@example.com"
RETENTION_SECONDS = 10


def reproduce_bug(options) -> str | None:
    with LocalCluster(options.base_port, ("--retention", f"{RETENTION_SECONDS}s"), storage_node_count=1, shard_count=1) as cluster:
        cluster.create_mailboxes([ADDRESS])
        cluster.set_filter('require "fileinto"; fileinto "Junk";')
        for subject in ("first", "second"):
            cluster.open_smtp().send_email([ADDRESS], build_email(subject))
        cluster.run_undo(to="filter:1", filter="keep;")
        cluster.call_api("POST", "/undo/rewind", {"to": "filter:1"})
        for uid in (1, 2):
            session = cluster.open_imap(ADDRESS)
            session.require_ok("SELECT Junk")
            session.require_ok(f"UID STORE {uid} +FLAGS (\\Deleted)")
            time.sleep(0 if options.control or uid == 2 else RETENTION_SECONDS + 5)
        session.require_ok("EXAMINE INBOX")
        lines = session.require_ok("FETCH 1:* BODY.PEEK[HEADER.FIELDS (X-Mailrewind-Follow-Up Message-ID)]").lines
        notices = [line for line in lines if b"X-Mailrewind-Follow-Up:" in line]
        print(*notices, sep="\n")
        return f"INBOX has {len(notices)} follow-up notices of one undo" if len(notices) > 1 else None


if __name__ == "__main__":
    run_reproduction(__doc__, reproduce_bug)
