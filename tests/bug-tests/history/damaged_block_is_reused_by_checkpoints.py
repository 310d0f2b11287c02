#!/usr/bin/env python3
"""Later checkpoints reuse a damaged block of the backup's store, so no restore succeeds (damaged-block).

Trigger:  one byte of each block of the shard is changed. Scenario verify runs `backup verify` once, and scenario scrub has a retention of
          1 minute. With --control, no byte is changed.
Expected: within 90 s, the backup restores the mailbox again.
"""

import sys
import time

sys.dont_write_bytecode = True
from local_cluster import LocalCluster, run_reproduction, wait_until
from store_support import keep_logs, restore_subjects
from vault_backup import create_backup, create_store, deliver_email, read_instant

ADDRESS = "ann@example.com"
TIMEOUT_SECONDS = 90


def reproduce(options) -> str | None:
    retention = ("--set=backup.retention=1m",) if options.scenario == "scrub" else ()
    with create_store() as store, LocalCluster(options.base_port, store.settings + retention, storage_node_count=1, shard_count=1) as cluster, keep_logs(cluster):
        def list_manifests() -> set:
            return set(store.directory.glob("*/shard-0/checkpoints/[0-9]*"))

        cluster.create_mailboxes([ADDRESS])
        create_backup(cluster)
        deliver_email(cluster, ADDRESS, "first", size_bytes=100_000)
        if retention:
            manifests = list_manifests()
            wait_until(lambda: list_manifests() - manifests, 60, "a checkpoint with the email")
        for path in [] if options.control else store.directory.glob("*/shard-0/blocks/[0-9a-f]*"):
            content = bytearray(path.read_bytes())
            content[-1] ^= 1
            path.write_bytes(content)
        if not retention:
            assert ("is intact" if options.control else "/blocks/") in cluster.run_command("backup", "verify").stdout
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while True:
            instant = read_instant(cluster)
            create_backup(cluster)
            found = restore_subjects(cluster, ADDRESS, instant)
            if found == ["first"]:
                return None
            if time.monotonic() > deadline:
                return f"`backup create` succeeds {TIMEOUT_SECONDS} s after the damage, but a restore gives {found!r}"


run_reproduction(__doc__, reproduce, ("verify", "scrub"))
