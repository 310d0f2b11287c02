#!/usr/bin/env python3
"""The mail of a deleted mailbox does not count against `storage.retention_budget`.

Trigger: no fault. Retention is 7 days and the budget is 4 MiB. The operator deletes a mailbox with 20 MB of mail.
`--control` removes the same mail with a purge.

Expected: `mailrewind_shard_retained_bytes` includes the removed mail, and `mailrewind_shard_over_budget` becomes 1.

Got: the shard reports a few KB and stays within its budget, so it keeps the mail for the whole 7 days, with no warning.
"""

import re
import sys
import time
import urllib.request

sys.dont_write_bytecode = True
from local_cluster import LocalCluster, build_email, run_reproduction

ADDRESS = "user@example.com"
EMAIL_COUNT = 20
# The horizon advances every 60 s.
TIMEOUT_SECONDS = 80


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
    with LocalCluster(options.base_port, ("--set", "storage.retention_budget=4MiB"), shard_count=1) as cluster:
        cluster.create_mailboxes([ADDRESS])
        session = cluster.open_imap(ADDRESS)
        for index in range(EMAIL_COUNT):
            session.require_ok("APPEND INBOX", build_email(f"large{index}", size_bytes=1_000_000))
        session.close()
        if options.control:
            cluster.call_api("POST", "/purges", {"folder": "INBOX", "older_than": "0s"})
        else:
            cluster.call_api("DELETE", f"/mailboxes/{ADDRESS}")
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while time.monotonic() < deadline:
            if read_metric(cluster, "mailrewind_shard_over_budget") > 0:
                return None
            time.sleep(1)
        retained_bytes = read_metric(cluster, "mailrewind_shard_retained_bytes")
        return f"{EMAIL_COUNT} MB of removed mail count as {retained_bytes:.0f} bytes, and the budget of 4 MiB has no effect"


if __name__ == "__main__":
    run_reproduction(__doc__, reproduce_bug)
