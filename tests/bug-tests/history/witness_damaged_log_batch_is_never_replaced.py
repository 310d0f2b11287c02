#!/usr/bin/env python3
"""After `backup verify` has named a damaged log batch, the backup keeps confirming instants that cannot be restored (witness-8).

Trigger:  one byte of the shard's latest log batch is changed, and `backup verify` names it. A second email arrives.
Expected: within 45 s, an instant that `backup create` confirms can be restored, as after a missing batch or a damaged block.
Got:      `backup create` succeeds without a warning in `cluster status`, and each restore fails.
Control:  the batch is deleted instead.
"""

import sys
import time

sys.dont_write_bytecode = True
from local_cluster import LocalCluster, run_reproduction
from store_support import restore_subjects
from vault_backup import create_backup, create_store, deliver_email, read_instant

ADDRESS = "ann@example.com"
TIMEOUT_SECONDS = 45


def reproduce_bug(options) -> str | None:
    with create_store() as store, LocalCluster(options.base_port, store.settings, storage_node_count=1, shard_count=1) as cluster:
        cluster.create_mailboxes([ADDRESS])
        create_backup(cluster)
        deliver_email(cluster, ADDRESS, "first")
        create_backup(cluster)
        path = max(store.directory.glob("*/shard-0/log/*/[0-9]*[0-9]"))
        if options.control:
            path.unlink()
        else:
            content = bytearray(path.read_bytes())
            content[-1] ^= 1
            path.write_bytes(content)
            assert path.name in cluster.run_command("backup", "verify").stdout
        deliver_email(cluster, ADDRESS, "second")
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while True:
            instant = read_instant(cluster)
            status = create_backup(cluster)
            found = restore_subjects(cluster, ADDRESS, instant)
            if found == ["first", "second"]:
                return None
            if time.monotonic() > deadline:
                warnings = cluster.call_api("GET", "/cluster")["warnings"]
                return f"`backup create` returns {status}, but a restore gives {found!r}; the warnings are {warnings}"


if __name__ == "__main__":
    run_reproduction(__doc__, reproduce_bug)
