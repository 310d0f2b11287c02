#!/usr/bin/env python3
"""While an undo is open, a shard reclaims no later history, whatever its budget, so its disk can fill.

Trigger: the budget is 4 MiB. An undo is rewound and left open, and a user expunges 10 MB. The control aborts the undo.
Expected: the shard's retained bytes stay bounded. Got: after 135 s it still retains the expunged mail.

The disks lack room during the wait, so that the budget can shorten a window to a minute. It needs root, for tmpfs.
"""

import sys
import time

sys.dont_write_bytecode = True
from horizon_support import TmpfsCluster
from local_cluster import build_email, run_reproduction

ADDRESS = "user@example.com"
# The budget never shrinks a window below 60 s, and with 10 minutes of retention the horizon advances every 6 s.
WAIT_SECONDS = 135


def reproduce_bug(options) -> str | None:
    settings = ("--set", "storage.retention_budget=4MiB", "--set", "storage.retention=10m")
    with TmpfsCluster(options.base_port, settings, shard_count=1) as cluster:
        cluster.create_mailboxes([ADDRESS])
        cluster.call_api("POST", "/snapshots", {"name": "start"})
        cluster.call_api("POST", "/undo/rewind", {"to": "snapshot:start"})
        if options.control:
            cluster.call_api("POST", "/undo/abort", {})
        session = cluster.open_imap(ADDRESS)
        for index in range(10):
            session.require_ok("APPEND Trash (\\Deleted)", build_email(f"large{index}", size_bytes=1_000_000))
        session.require_ok("SELECT Trash")
        session.require_ok("EXPUNGE")
        with cluster.limit_disk_space():
            time.sleep(WAIT_SECONDS)
        verbs = [verb["verb"] for verb in cluster.call_api("GET", f"/mailboxes/{ADDRESS}/history")["verbs"]]
        return "the shard retains 10 MB beyond its budget of 4 MiB" if "Expunge" in verbs else None


if __name__ == "__main__":
    run_reproduction(__doc__, reproduce_bug)
