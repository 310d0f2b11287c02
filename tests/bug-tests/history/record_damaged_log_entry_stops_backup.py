#!/usr/bin/env python3
"""One damaged log entry on a leader's disk stops the shard's backup, although both followers have it intact (BAK-3, BAK-6, STO-1).

Trigger:  the backup store is away for a few seconds. Meanwhile the leader's disk damages a log entry that has yet to be uploaded.
Expected: the replica leaves service or drops the entry, as for any other read that finds damage, and the backup continues.
Got:      the uploader reads the same entry every 3 s. The replica keeps leading and counts as healthy, and `backup create` fails.
Control:  the damage is on a follower's disk.
"""

import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
from local_cluster import build_email, run_reproduction
from record_support import (LoggedCluster, create_backup_settings, deliver_email, find_leader, get_data_directory, get_status, invert_bytes,
                            log_progress, run_checked)

ADDRESS = "ann@example.org"


def reproduce(options) -> str | None:
    with create_backup_settings() as settings, LoggedCluster(options.base_port, settings, shard_count=1, heap="256m") as cluster:
        cluster.create_mailboxes([ADDRESS])
        deliver_email(cluster, [ADDRESS], build_email("first"))
        run_checked(cluster, "backup", "create", "--max-wait", "90s")
        store = Path(settings[0].partition("file://")[2])
        store.rename(store.with_name("unmounted"))
        time.sleep(1)
        deliver_email(cluster, [ADDRESS], build_email("damaged"))
        time.sleep(1)
        leader = find_leader(cluster, 0)
        node = next(name for name in cluster.storage_nodes if name != leader) if options.control else leader
        path = next(path for path in get_data_directory(cluster, node).rglob("*.wal") if b"body-damaged-end" in path.read_bytes())
        invert_bytes(path, path.read_bytes().find(b"body-damaged-end"), 8)
        log_progress(f"{leader} leads; damaged {path.name} of {node}")
        store.with_name("unmounted").rename(store)
        deliver_email(cluster, [ADDRESS], build_email("later"))
        result = cluster.run_command("backup", "create", "--max-wait", "60s")
        status = get_status(cluster)
        if result.returncode == 0:
            return None
        return (f"`backup create` failed: {result.stderr.strip()}; the leader is {find_leader(cluster, 0)}, healthy is {status['healthy']},"
                f" the problems are {status['problems']}, and the warnings {status['warnings']}")


run_reproduction(__doc__, reproduce)
