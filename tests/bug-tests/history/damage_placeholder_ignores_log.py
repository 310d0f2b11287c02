#!/usr/bin/env python3
"""A placeholder replaces a body that the Raft log of every replica still holds (P1, reference/reliability).

Trigger:  one byte of a body is damaged on each replica after the first checkpoint that includes it. A replica drops an entry only at its
          second checkpoint, so all three logs have the delivery.
Expected: "that body is lost unless the log still has it": the email is served with its original bytes.
Got:      it reads `[Lost to disk damage]`, while each node's log files contain the intact body.
Control:  the same damage before that checkpoint, which the replicas repair from their logs.
"""

import sys

sys.dont_write_bytecode = True
from damage_support import (ADDRESS, FILLER_ADDRESS, PLACEHOLDER, SMALL_LOG_OPTION, build_text, damage_segments, fetch_email, find_files,
                            log_status, trigger_checkpoint, wait_for_followers)
from local_cluster import build_email, run_reproduction
from record_support import LoggedCluster, deliver_email, log_progress


def reproduce(options) -> str | None:
    text = build_text("letter", 8)
    with LoggedCluster(options.base_port, (SMALL_LOG_OPTION,), shard_count=1, heap="384m") as cluster:
        cluster.create_mailboxes([ADDRESS, FILLER_ADDRESS])
        deliver_email(cluster, [ADDRESS], build_email("contract") + text)
        if not options.control:
            trigger_checkpoint(cluster, cluster.storage_nodes)
        wait_for_followers()
        for name in cluster.storage_nodes:
            damage_segments(cluster, name, text[3000:3060])
        paths = [str(path.relative_to(cluster.directory)) for name in cluster.storage_nodes for path in find_files(cluster, name, text)]
        if not paths:
            raise RuntimeError("no log has the body")
        log_progress(f"files with the whole intact body: {paths}")
        email = fetch_email(cluster)
        log_status(cluster, "storage1")
        return None if text in email else f"the email has {email.count(PLACEHOLDER)} placeholder lines, although {paths} had its body"


run_reproduction(__doc__, reproduce)
