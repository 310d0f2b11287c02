#!/usr/bin/env python3
"""One committed undo keeps the retention budget from reclaiming history that precedes its rewind point.

Trigger: no fault. Retention is 7 days and the budget is 4 MiB. A user expunges 5 MB. The operator then creates a snapshot,
400 small emails arrive in 30 s, and an undo to that snapshot commits. Light traffic continues.
`--control` leaves the undo out.

Expected: the horizon advances to the snapshot, which frees the 5 MB, so the shard is within its budget again.

Got: the horizon does not advance, and the shard stays over its budget.

The disks lack room during the wait, so that the budget can shorten a window to a minute. It needs root, for tmpfs.
"""

import re
import sys
import time
import urllib.request

sys.dont_write_bytecode = True
from horizon_support import TmpfsCluster
from local_cluster import LocalCluster, build_email, run_reproduction

ADDRESS = "user@example.com"
BUDGET_BYTES = 4 << 20
# The budget never shrinks a window below 60 s, and the horizon advances every 60 s.
TIMEOUT_SECONDS = 170


def read_metric(cluster: LocalCluster, name: str) -> float:
    """Returns the sum over the storage nodes."""
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    total = 0.0
    for node in cluster.storage_nodes:
        request = urllib.request.Request(f"http://127.0.0.1:{cluster.ports[node]['admin']}/metrics",
                                         headers={"Authorization": f"Bearer {cluster.token}"})
        with opener.open(request, timeout=20) as response:
            total += float(re.search(rf"^{name}\S* (\S+)", response.read().decode(), re.M)[1])
    return total


def reproduce_bug(options) -> str | None:
    with TmpfsCluster(options.base_port, ("--set", f"storage.retention_budget={BUDGET_BYTES >> 20}MiB"), shard_count=1) as cluster:
        cluster.create_mailboxes([ADDRESS])
        session = cluster.open_imap(ADDRESS)
        for index in range(5):
            session.require_ok("APPEND Trash (\\Deleted)", build_email(f"large{index}", size_bytes=1_000_000))
        session.require_ok("SELECT Trash")
        session.require_ok("EXPUNGE")
        cluster.call_api("POST", "/snapshots", {"name": "after-expunge"})
        for index in range(400):
            session.require_ok("APPEND INBOX", build_email(f"small{index}"))
            time.sleep(0.07)
        if not options.control and cluster.run_undo(to="snapshot:after-expunge")["state"] != "committed":
            raise RuntimeError("the undo did not commit")
        session.require_ok("SELECT INBOX")
        deadline = time.monotonic() + TIMEOUT_SECONDS
        with cluster.limit_disk_space():
            while time.monotonic() < deadline:
                time.sleep(2)
                for sign in "+-":
                    session.require_ok(f"STORE 1 {sign}FLAGS (\\Flagged)")
                retained_bytes = read_metric(cluster, "mailrewind_shard_retained_bytes")
                if retained_bytes <= BUDGET_BYTES:
                    return None
        verb_count = len(cluster.call_api("GET", f"/mailboxes/{ADDRESS}/history")["verbs"])
        return f"after {TIMEOUT_SECONDS} s the shard retains {retained_bytes:.0f} of {BUDGET_BYTES} bytes, and {verb_count} verbs"


if __name__ == "__main__":
    run_reproduction(__doc__, reproduce_bug)
