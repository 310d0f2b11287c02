#!/usr/bin/env python3
"""Until the last node is upgraded, a late write of a run still hides instants that `backup create` has confirmed (store-6).

Trigger:  the storage node is upgraded from 0.4.0, and the front-ends are not yet. The S3 server applies one PUT of the shard's run a
          second time, after `backup create` has succeeded and the cluster is lost. With --control, the front-ends are
          upgraded too. PREVIOUS_LAUNCHER names an existing build of 0.4.0.
Expected: the confirmed instant restores.
"""

import os
import secrets
import subprocess
import sys
import tempfile
import time
from pathlib import Path

sys.dont_write_bytecode = True
from assumptions_servers import BUCKET, HOST, S3_PORT_OFFSET, S3Mock
from local_cluster import LocalCluster, run_reproduction, wait_until
from store_support import keep_logs, restart_node, restore_subjects
from vault_backup import RESTORED_PORT_OFFSET, EmptyCluster, create_backup, deliver_email, read_instant

ADDRESS = "ann@example.com"


class RecordedWrites(dict):
    """Records each PUT of a run of shard 0, so that it can be applied again."""

    def __init__(self) -> None:
        super().__init__()
        self.run_writes: list[tuple[str, bytes]] = []

    def __setitem__(self, key: str, content: bytes) -> None:
        if "/shard-0/runs/" in key:
            self.run_writes.append((key, content))
        super().__setitem__(key, content)


def reproduce(options) -> str | None:
    previous = os.environ.get("PREVIOUS_LAUNCHER") or subprocess.check_output([".ci/build-previous-release", "0.4.0"], text=True).splitlines()[-1]
    with tempfile.TemporaryDirectory(prefix="backup-") as directory, S3Mock(options.base_port) as server:
        server.objects = RecordedWrites()
        for name, content in (("key", secrets.token_hex(32)), ("credentials", "[default]\naws_access_key_id = test\naws_secret_access_key = test\n")):
            Path(directory, name).touch(0o600)
            Path(directory, name).write_text(content)
        settings = tuple(f"--set=backup.{setting}" for setting in (
            f"url=s3://{BUCKET}/site", f"endpoint=http://{HOST}:{options.base_port + S3_PORT_OFFSET}",
            f"key_file={directory}/key", f"credentials_file={directory}/credentials"))
        cluster = LocalCluster(options.base_port, settings, storage_node_count=1, shard_count=1)
        current, cluster.launcher = cluster.launcher, previous
        with cluster, keep_logs(cluster):
            cluster.create_mailboxes([ADDRESS])
            create_backup(cluster)
            cluster.launcher = current
            for name in cluster.get_node_names() if options.control else cluster.storage_nodes:
                restart_node(cluster, name)
            if options.control:
                wait_until(lambda: "_" in server.objects.run_writes[-1][0], 90, "a run of format 2")
            create_backup(cluster)
            key, content = server.objects.run_writes[-1]
            time.sleep(4)
            deliver_email(cluster, ADDRESS, "first")
            instant = read_instant(cluster)
            confirmed_end = create_backup(cluster)["end"]
        server.objects[key] = content
        with EmptyCluster(options.base_port + RESTORED_PORT_OFFSET, settings, storage_node_count=1) as restored:
            found = restore_subjects(restored, ADDRESS, instant)
            return None if found == ["first"] else (
                f"`backup create` confirmed {confirmed_end}, but {instant} gives {found!r}; `backup verify` exits with "
                f"{restored.run_command('backup', 'verify').returncode}; a restore without --at gives {restored.restore_backup()['time']}")


run_reproduction(__doc__, reproduce)
