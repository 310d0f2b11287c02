#!/usr/bin/env python3
"""An open undo of one mailbox with `--allow-unavailable` stops the expiry of all mailboxes on a running shard (horizon-3; H14).

Trigger:  with `--retention 10s`, an undo with `--mailbox` and `--allow-unavailable` stays open. The shard has answered, and has its pin.
Expected: the history and deleted mail of another mailbox expire.
Got:      nothing expires, and the budget is not applied.
Control:  the undo lacks `--allow-unavailable`.
"""

import sys

sys.dont_write_bytecode = True
from horizon_support import LoggedCluster, expunge_megabytes, open_undo, wait_for_expiry
from limit_support import read_metrics
from local_cluster import run_reproduction
from outbox_support import create_rewind_point

REPAIRED_ADDRESS, OTHER_ADDRESS = "ann@example.com", "bob@example.com"
TIMEOUT_SECONDS = 50


def reproduce_bug(options) -> str | None:
    settings = ("--retention", "10s", "--set", "storage.retention_budget=4MiB")
    with LoggedCluster(options.base_port, settings, storage_node_count=1, shard_count=1) as cluster:
        cluster.create_mailboxes([REPAIRED_ADDRESS, OTHER_ADDRESS])
        open_undo(cluster, to=create_rewind_point(cluster), mailboxes=[REPAIRED_ADDRESS], allow_unavailable=not options.control)
        expunge_megabytes(cluster, OTHER_ADDRESS)
        try:
            wait_for_expiry(cluster, OTHER_ADDRESS, TIMEOUT_SECONDS)
        except TimeoutError:
            metrics = {name: read_metrics(cluster, "storage1", f"mailrewind_shard_{name}") for name in ("retained_bytes", "over_budget")}
            return f"after {TIMEOUT_SECONDS} s, {OTHER_ADDRESS} still has its history: {metrics}"
        return None


if __name__ == "__main__":
    run_reproduction(__doc__, reproduce_bug)
