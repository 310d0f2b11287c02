#!/usr/bin/env python3
"""A series of undos of single mailboxes to one rewind point stops the whole shard's retention, without a warning (horizon-7; H14).

Trigger:  with `--retention 20s`, the operator repairs one mailbox after another from the same snapshot, every 5 s for 70 s.
Expected: another user's deleted mail expires, since "a series of small undos cannot stop the shard's retention", or `cluster status` warns.
Got:      each undo renews the hold on the whole shard.
Control:  each undo rewinds to a snapshot from before the previous undo.
"""

import sys
import time

sys.dont_write_bytecode = True
from horizon_support import LoggedCluster, expunge_megabytes, list_verbs, list_warnings
from local_cluster import AdminError, run_reproduction
from outbox_support import commit_undo, create_rewind_point, deliver_email

OTHER_ADDRESS = "other@example.com"
ADDRESSES = [f"user{index}@example.com" for index in range(14)]


def reproduce_bug(options) -> str | None:
    with LoggedCluster(options.base_port, ("--retention", "20s"), storage_node_count=1, shard_count=1) as cluster:
        cluster.create_mailboxes([OTHER_ADDRESS, *ADDRESSES])
        point = create_rewind_point(cluster)
        expunge_megabytes(cluster, OTHER_ADDRESS, 1)
        for address in ADDRESSES:
            next_point = create_rewind_point(cluster) if options.control else point
            deliver_email(cluster, address, "invoice")
            try:
                commit_undo(cluster, to=point, mailboxes=[address], filter='require "fileinto"; fileinto "Archive";')
            except AdminError as error:
                if options.control or "reclaimed" not in str(error):
                    raise
            point = next_point
            time.sleep(5)
        verbs, warnings = list_verbs(cluster, OTHER_ADDRESS), list_warnings(cluster)
        if not verbs or any("undo" in warning for warning in warnings):
            return None
        return f"after 3.5 retention windows, {OTHER_ADDRESS} still has {verbs}; warnings: {warnings}"


if __name__ == "__main__":
    run_reproduction(__doc__, reproduce_bug)
