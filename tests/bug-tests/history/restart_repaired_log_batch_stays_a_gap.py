#!/usr/bin/env python3
"""`backup status` keeps a gap after a damaged log batch has been replaced by its intact copy (restart-2).

Trigger:  one byte of a log batch is changed, and `backup verify` names it. After a new run has begun, the intact object is put back.
          `backup verify` passes, and the node restarts, so that its leader checks the earlier run at once.
Expected: the record of the gap "is dropped within 5 minutes if the batch returns during that run" (docs/design/backup.md).
Got:      nothing removes the batch's damage marker, so the status omits the later instants of the earlier run until they expire.
Control:  the batch is deleted instead of damaged.
"""

import sys
import time

sys.dont_write_bytecode = True
from local_cluster import LocalCluster, run_reproduction, wait_until
from store_support import restart_node, restore_subjects
from vault_backup import create_backup, create_store, deliver_email, read_instant, run_checked

ADDRESS = "ann@example.com"
TIMEOUT_SECONDS = 45


def list_gaps_around(cluster: LocalCluster, instant: str) -> list[dict]:
    """The time before `start` counts as a gap, since a run without an intact first batch restores no instant."""
    status = cluster.call_api("GET", "/backup")
    gaps = [*status["gaps"], {"start": "", "end": status["start"] or ""}]
    return [gap for gap in gaps if gap["start"] < instant < gap["end"]]


def reproduce_bug(options) -> str | None:
    with create_store() as store, LocalCluster(options.base_port, store.settings, storage_node_count=1, shard_count=1) as cluster:
        cluster.create_mailboxes([ADDRESS])
        create_backup(cluster)
        deliver_email(cluster, ADDRESS, "first")
        create_backup(cluster)
        path = max(store.directory.glob("*/shard-0/log/*/[0-9]*[0-9]"))
        deliver_email(cluster, ADDRESS, "second")
        instant = read_instant(cluster)
        create_backup(cluster)
        content = path.read_bytes()
        if options.control:
            path.unlink()
        else:
            path.write_bytes(content[:-1] + bytes([content[-1] ^ 1]))
            assert path.name in cluster.run_command("backup", "verify").stdout
        wait_until(lambda: list_gaps_around(cluster, instant), 90, "the gap in the status", 1)
        path.write_bytes(content)
        run_checked(cluster, "backup", "verify")
        restart_node(cluster, "storage1")
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while (gaps := list_gaps_around(cluster, instant)) or not cluster.call_api("GET", "/backup")["start"]:
            if time.monotonic() > deadline:
                return f"the status has {gaps}; a restore of {instant} gives {restore_subjects(cluster, ADDRESS, instant)!r}"
            time.sleep(1)
        return None


if __name__ == "__main__":
    run_reproduction(__doc__, reproduce_bug)
