#!/usr/bin/env python3
"""The leader notices a lost log batch, but `backup status` keeps claiming the instants that need it, and nothing warns (store-4).

Trigger:  one log batch of the shard is deleted from the store. With --control, the manifest of its checkpoint is deleted instead.
Expected: once a new run or checkpoint has replaced the object, an instant either restores or lies outside the ranges of `backup status`.
"""

import sys
import time

sys.dont_write_bytecode = True
from local_cluster import LocalCluster, run_reproduction, wait_until
from store_support import keep_logs, restore_subjects
from vault_backup import create_backup, create_store, deliver_email, read_instant

ADDRESS = "ann@example.com"


def reproduce(options) -> str | None:
    with create_store() as store, LocalCluster(options.base_port, store.settings, storage_node_count=1, shard_count=1) as cluster, keep_logs(cluster):
        def list_manifests() -> set:
            return set(store.directory.glob("*/shard-0/checkpoints/[0-9]*"))

        cluster.create_mailboxes([ADDRESS])
        create_backup(cluster)
        deliver_email(cluster, ADDRESS, "first")
        instant = read_instant(cluster)
        create_backup(cluster)
        manifests = list_manifests()
        max(manifests if options.control else store.directory.glob("*/shard-0/log/*/[0-9]*")).unlink()
        wait_until(lambda: list_manifests() - manifests, 60, "a new checkpoint")
        time.sleep(15)
        status = create_backup(cluster)
        found = restore_subjects(cluster, ADDRESS, instant)
        is_claimed = status["start"] <= instant and not any(gap["start"] < instant < gap["end"] for gap in status["gaps"])
        warnings = [warning for warning in cluster.call_api("GET", "/cluster")["warnings"] if "backup" in warning]
        return f"`backup status` gives {status}, but {instant} gives {found!r}; warnings: {warnings}" if is_claimed and found != ["first"] else None


run_reproduction(__doc__, reproduce)
