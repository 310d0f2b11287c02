#!/usr/bin/env python3
"""A placeholder replaces a body that the cluster's backup has intact (damage-3).

Trigger:  one byte of a body is damaged on the only replica, after its log has dropped the email. The backup has it in its log, or in the
          scenario `checkpoint` in a checkpoint. With --control, no byte is damaged.
Expected: a FETCH returns the original bytes.
"""

import sys

sys.dont_write_bytecode = True
from damage_support import ADDRESS, FILLER_ADDRESS, PLACEHOLDER, SMALL_LOG_OPTION, build_text, damage_segments, fetch_email, trigger_checkpoint
from local_cluster import build_email, run_reproduction
from record_support import LoggedCluster, deliver_email
from vault_backup import create_backup, create_store, run_checked


def reproduce(options) -> str | None:
    text = build_text("letter", 8)
    with create_store() as store, LoggedCluster(options.base_port, (SMALL_LOG_OPTION, *store.settings), storage_node_count=1, shard_count=1) as cluster:
        cluster.create_mailboxes([ADDRESS, FILLER_ADDRESS])
        create_backup(cluster)
        deliver_email(cluster, [ADDRESS], build_email("contract") + text)
        for _ in range(4):
            create_backup(cluster)
            trigger_checkpoint(cluster, cluster.storage_nodes)
        if options.scenario == "checkpoint":
            next(store.directory.iterdir()).rename(store.directory.with_name("first-store"))
            run_checked(cluster, "backup", "init")
        create_backup(cluster)
        if not options.control:
            damage_segments(cluster, "storage1", text[3000:3060])
        email = fetch_email(cluster)
        return None if text in email else f"the email has {email.count(PLACEHOLDER)} placeholder lines"


run_reproduction(__doc__, reproduce, ("log", "checkpoint"))
