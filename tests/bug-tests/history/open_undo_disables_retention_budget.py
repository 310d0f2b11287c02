#!/usr/bin/env python3
"""While an undo is open, a shard reclaims no later history, whatever its budget, so its disk can fill.

Trigger: the budget is 4 MiB. An undo is rewound and left open, and a user expunges 10 MB. The control aborts the undo.
Expected: the shard's retained bytes stay bounded. Got: after 135 s it still retains the expunged mail.
"""

import sys
import time

sys.dont_write_bytecode = True
from local_cluster import LocalCluster, build_email, run_reproduction

ADDRESS = "user@example.com"
WAIT_SECONDS = 135


def reproduce_bug(options) -> str | None:
    with LocalCluster(options.base_port, ("--set", "storage.retention_budget=4MiB"), shard_count=1) as cluster:
        cluster.create_mailboxes([ADDRESS])
        cluster.call_api("POST", "/undo/rewind", {"to": f"filter:{cluster.set_filter('keep;')}"})
        if options.control:
            cluster.call_api("POST", "/undo/abort", {})
        session = cluster.open_imap(ADDRESS)
        for index in range(10):
            session.require_ok("APPEND Trash (\\Deleted)", build_email(f"large{index}", size_bytes=1_000_000))
        session.require_ok("SELECT Trash")
        session.require_ok("EXPUNGE")
        time.sleep(WAIT_SECONDS)
        verbs = [verb["verb"] for verb in cluster.call_api("GET", f"/mailboxes/{ADDRESS}/history")["verbs"]]
        return "the shard retains 10 MB beyond its budget of 4 MiB" if "Expunge" in verbs else None


if __name__ == "__main__":
    run_reproduction(__doc__, reproduce_bug)
