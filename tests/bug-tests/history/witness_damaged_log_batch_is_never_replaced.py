#!/usr/bin/env python3
"""After `backup verify` has named a damaged log batch, the backup keeps confirming instants that cannot be restored (witness-8).

Trigger:  one byte of the shard's latest log batch is changed, and `backup verify` names it. A second email arrives.
Expected: within 45 s, an instant that `backup create` confirms can be restored, as after a missing batch or a damaged block.
Got:      `backup create` succeeds without a warning in `cluster status`, and each restore fails.
Control:  the batch is deleted instead.

--scenario unverified: `backup verify` does not run, and the first instant that `backup create` confirms must be restorable.
--scenario earlier: a checkpoint follows the batch before it is damaged. `backup status` must show the gap within 45 s of `backup verify`.
"""

import sys
import time

sys.dont_write_bytecode = True
from local_cluster import LocalCluster, run_reproduction, wait_until
from store_support import restore_subjects
from vault_backup import create_backup, create_store, deliver_email, read_instant

ADDRESS = "ann@example.com"
TIMEOUT_SECONDS = 45


def check_gap(cluster: LocalCluster, instant: str) -> str | None:
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while time.monotonic() < deadline:
        status = cluster.call_api("GET", "/backup")
        if status["start"] > instant or any(gap["start"] < instant < gap["end"] for gap in status["gaps"]):
            return None
        time.sleep(0.5)
    return f"`backup status` returns {status}, but a restore of {instant} gives {restore_subjects(cluster, ADDRESS, instant)!r}"


def reproduce_bug(options) -> str | None:
    retention = ("--set=backup.retention=3m",) if options.scenario == "earlier" else ()
    with create_store() as store, LocalCluster(options.base_port, store.settings + retention, storage_node_count=1, shard_count=1) as cluster:
        cluster.create_mailboxes([ADDRESS])
        create_backup(cluster)
        deliver_email(cluster, ADDRESS, "first")
        create_backup(cluster)
        path = max(store.directory.glob("*/shard-0/log/*/[0-9]*[0-9]"))
        damaged_instant = read_instant(cluster)
        if options.scenario == "earlier":
            wait_until(lambda: len(list(store.directory.glob("*/shard-0/checkpoints/[0-9]*"))) > 1, 180, "the second checkpoint")
            create_backup(cluster)
        if options.control:
            path.unlink()
        else:
            content = bytearray(path.read_bytes())
            content[-1] ^= 1
            path.write_bytes(content)
        if options.scenario == "earlier" or (options.scenario == "verified" and not options.control):
            assert path.name in cluster.run_command("backup", "verify").stdout
        if options.scenario == "earlier":
            return check_gap(cluster, damaged_instant)
        deliver_email(cluster, ADDRESS, "second")
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while True:
            instant = read_instant(cluster)
            status = create_backup(cluster)
            found = restore_subjects(cluster, ADDRESS, status["time"] if options.scenario == "unverified" else instant)
            if found == ["first", "second"]:
                return None
            if time.monotonic() > deadline or options.scenario == "unverified":
                warnings = cluster.call_api("GET", "/cluster")["warnings"]
                return f"`backup create` returns {status}, but a restore gives {found!r}; the warnings are {warnings}"


if __name__ == "__main__":
    run_reproduction(__doc__, reproduce_bug, ("verified", "unverified", "earlier"))
