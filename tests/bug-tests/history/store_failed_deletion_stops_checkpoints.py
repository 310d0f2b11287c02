#!/usr/bin/env python3
"""While the store fails deletions, no checkpoint is uploaded, so a missing block is not replaced and nothing can be restored (store-3).

Trigger:  the S3 server refuses every DELETE, and accepts all other requests. The node restarts, and one block of the shard's only
          checkpoint is lost. With --control, the server accepts deletions.
          --scenario periodic: no block is lost; `backup.retention` is 30 s, so a checkpoint is due every 15 s.
Expected: a new checkpoint is uploaded within a minute.
"""

import contextlib
import sys
import time

sys.dont_write_bytecode = True
from assumptions_servers import S3Mock, start_backup_cluster
from local_cluster import run_reproduction, wait_until
from store_support import keep_logs, restart_node
from vault_backup import create_backup, deliver_email

ADDRESSES = [f"user{index}@example.com" for index in range(8)]
TIMEOUT_SECONDS = 60


def reproduce(options) -> str | None:
    def list_keys(directory: str) -> set[str]:
        return {key for key in list(server.objects) if f"/shard-0/{directory}/" in key}

    settings = ["backup.retention=30s"] if options.scenario == "periodic" else []
    with S3Mock(options.base_port) as server, start_backup_cluster(options.base_port, *settings) as cluster, keep_logs(cluster):
        if not options.control:
            server.intercept_request = lambda method, key, headers: (403, "AccessDenied") if method == "DELETE" else None
        cluster.create_mailboxes(ADDRESSES)
        create_backup(cluster)
        time.sleep(36)
        restart_node(cluster, "storage1")
        create_backup(cluster)
        manifests = list_keys("checkpoints")
        if options.scenario == "block":
            del server.objects[min(list_keys("blocks"))]
        for address in ADDRESSES:
            deliver_email(cluster, address, "first")
        with contextlib.suppress(TimeoutError):
            wait_until(lambda: list_keys("checkpoints") - manifests, TIMEOUT_SECONDS, "a new checkpoint")
            return None
        return f"no checkpoint was uploaded for {TIMEOUT_SECONDS} s; `backup status` gives {cluster.call_api('GET', '/backup')}"


run_reproduction(__doc__, reproduce, ("block", "periodic"))
