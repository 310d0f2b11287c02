#!/usr/bin/env python3
"""In a large backup, a marked log batch does not end its run at the leader's next check (batch-2; design/backup).

Trigger:  the shard's listings have 30,000 objects, as after a day of log. Empty files with the names of unused blocks stand in for them.
          One byte of the latest log batch is changed, and `backup create` marks it. The control adds no files.
Expected: the batch "counts as missing from the leader's next check, about 10 s later", so `backup create` succeeds within 75 s.
Got:      the new run begins only with the next regular audit, 310 s later. No instant until then can be restored.
"""

import secrets
import sys
import time

sys.dont_write_bytecode = True
from local_cluster import LocalCluster, run_reproduction
from store_support import keep_logs
from vault_backup import create_backup, create_store, deliver_email

ADDRESS = "ann@example.com"
OBJECT_COUNT = 30_000
AUDIT_WAIT_SECONDS = 15
MAX_WAIT_SECONDS = 75


def reproduce_bug(options) -> str | None:
    with create_store() as store, LocalCluster(options.base_port, store.settings, storage_node_count=1, shard_count=1) as cluster, keep_logs(cluster):
        cluster.create_mailboxes([ADDRESS])
        create_backup(cluster)
        block_directory = next(store.directory.glob("*/shard-0/blocks"))
        for _ in range(0 if options.control else OBJECT_COUNT):
            (block_directory / f"{secrets.token_hex(20)}-999").touch()
        time.sleep(AUDIT_WAIT_SECONDS)
        deliver_email(cluster, ADDRESS, "first")
        create_backup(cluster)
        path = max(store.directory.glob("*/shard-0/log/*/[0-9]*[0-9]"))
        content = bytearray(path.read_bytes())
        content[-1] ^= 1
        path.write_bytes(content)
        deliver_email(cluster, ADDRESS, "second")
        result = cluster.run_command("backup", "create", "--max-wait", f"{MAX_WAIT_SECONDS}s")
        if result.returncode == 0:
            return None
        if not list(store.directory.glob(f"*/shard-0/damaged/*_{path.name}")):
            raise RuntimeError(f"`backup create` has failed without marking {path.name}: {result.stderr}")
        return f"`backup create` exited with {result.returncode}: {result.stderr.strip()}; the status is {cluster.call_api('GET', '/backup')}"


if __name__ == "__main__":
    run_reproduction(__doc__, reproduce_bug)
