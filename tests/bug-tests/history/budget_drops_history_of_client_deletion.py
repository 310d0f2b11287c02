#!/usr/bin/env python3
"""One user's deletions shrink a shard's undo window to a minute, so another client's deletion cannot be cancelled (B8).

Trigger: retention is 7 days and the budget is 4 MiB. A client expunges an email, and another user of that shard expunges 10 MB.
No operator's change holds the horizon. The control leaves the second expunge out.
Expected: an undo two minutes later restores the email. Got: its history has been reclaimed.
"""

import argparse
import sys
import time
from datetime import datetime, timezone

sys.dont_write_bytecode = True
from local_cluster import LocalCluster, build_email, run_reproduction

ADDRESS = "user@example.com"
OTHER_ADDRESS = "other@example.com"
# The budget never shrinks a window below 60 s, and the horizon advances every 60 s.
WAIT_SECONDS = 135


def reproduce_bug(options: argparse.Namespace) -> str | None:
    with LocalCluster(options.base_port, ("--set", "storage.retention_budget=4MiB"), storage_node_count=1, shard_count=1) as cluster:
        cluster.create_mailboxes([ADDRESS, OTHER_ADDRESS])
        session = cluster.open_imap(ADDRESS)
        session.require_ok("APPEND INBOX", build_email("invoice"))
        time.sleep(2)
        rewind_point = datetime.now(timezone.utc).strftime("%Y-%m-%dT%H:%M:%SZ")
        time.sleep(2)
        for command in ("SELECT INBOX", "STORE 1 +FLAGS (\\Deleted)", "EXPUNGE"):
            session.require_ok(command)
        other_session = cluster.open_imap(OTHER_ADDRESS)
        for index in range(10):
            other_session.require_ok("APPEND Trash (\\Deleted)", build_email(f"large{index}", size_bytes=1_000_000))
        other_session.require_ok("SELECT Trash")
        other_session.require_ok("NOOP" if options.control else "EXPUNGE")
        time.sleep(WAIT_SECONDS)
        result = cluster.run_command("undo", "run", "--yes", "--to", rewind_point, "--mailbox", ADDRESS, "--cancel-client", "127.0.0.1")
        if result.returncode and "reclaimed" in result.stderr:
            return f"the undo is refused: {result.stderr.strip()}"
        if result.returncode:
            raise RuntimeError(f"unexpected result of `undo run`: {result.stderr}")
        subjects = [message.get("subject") for message in cluster.open_imap(ADDRESS).list_messages("INBOX")]
        return None if "invoice" in subjects else f"after the undo, INBOX holds {subjects}"


if __name__ == "__main__":
    run_reproduction(__doc__, reproduce_bug)
