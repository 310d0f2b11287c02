#!/usr/bin/env python3
"""The deletion of one large mailbox discards the whole earlier history of its shard, although that frees almost nothing.

Trigger: the budget is 4 MiB. An intruder expunges a user's email. The operator deletes an unrelated mailbox of 10 MB, and
72 s later cancels the intruder's writes. The control leaves the deletion out.
Expected: the email returns. The history before the deletion takes a few KB, and the deleted mailbox stays for 24 hours.
Got: the horizon moves up to the deletion, the undo is refused, and the shard is as far over its budget as before.

The disks lack room during the wait, so that the budget can shorten a window to a minute. It needs root, for tmpfs.
"""

import argparse
import sys
import time

sys.dont_write_bytecode = True
from horizon_support import TmpfsCluster
from local_cluster import build_email, run_reproduction

ADDRESS = "user@example.com"
DELETED_ADDRESS = "former@example.com"
INTRUDER_HOST = "127.0.0.2"
# The budget never shrinks a window below 60 s, and with 10 minutes of retention the horizon advances every 6 s.
WAIT_SECONDS = 72


def reproduce_bug(options: argparse.Namespace) -> str | None:
    settings = ("--set", "storage.retention_budget=4MiB", "--set", "storage.retention=10m")
    with TmpfsCluster(options.base_port, settings, shard_count=1) as cluster:
        cluster.create_mailboxes([ADDRESS, DELETED_ADDRESS])
        session = cluster.open_imap(DELETED_ADDRESS)
        for index in range(10):
            session.require_ok("APPEND INBOX", build_email(f"large{index}", size_bytes=1_000_000))
        cluster.open_smtp().send_email([ADDRESS], build_email("invoice"))
        cluster.call_api("POST", "/snapshots", {"name": "start"})
        intruder = cluster.open_imap(ADDRESS, source_address=INTRUDER_HOST)
        for command in ("SELECT INBOX", "STORE 1 +FLAGS (\\Deleted)", "EXPUNGE"):
            intruder.require_ok(command)
        time.sleep(3)
        if not options.control:
            cluster.call_api("DELETE", f"/mailboxes/{DELETED_ADDRESS}")
        with cluster.limit_disk_space():
            time.sleep(WAIT_SECONDS)
        print(cluster.call_api("GET", "/cluster").get("warnings"))
        result = cluster.run_command(
            "undo", "run", "--yes", "--to", "snapshot:start", "--mailbox", ADDRESS, "--cancel-client", INTRUDER_HOST)
        if result.returncode and "reclaimed" not in result.stderr:
            raise RuntimeError(f"unexpected result of `undo run`: {result.stderr}")
        return f"the undo is refused: {result.stderr.strip()}" if result.returncode else None


if __name__ == "__main__":
    run_reproduction(__doc__, reproduce_bug)
