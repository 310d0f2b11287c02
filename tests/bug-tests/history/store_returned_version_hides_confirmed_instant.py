#!/usr/bin/env python3
"""A leader reuses the sequence numbers of missing run versions, so their return hides instants that it has confirmed since (store-2).

Trigger:  the store is moved to a copy that is 60 s old while the cluster runs. Mail arrives, and `backup create` succeeds. A final
          pass then copies the files that the copy lacks, and the cluster is lost. With --control, there is no final pass.
Expected: the confirmed instant restores.
"""

import signal
import sys
import time

sys.dont_write_bytecode = True
from local_cluster import LocalCluster, run_reproduction
from store_support import copy_missing_files, keep_logs, restore_subjects
from vault_backup import RESTORED_PORT_OFFSET, EmptyCluster, create_backup, create_store, deliver_email, read_instant, run_json

ADDRESS = "ann@example.com"
COPY_AGE_SECONDS = 60


def reproduce(options) -> str | None:
    with create_store() as store:
        copy, original = store.directory.with_name("copy"), store.directory.with_name("original")
        with LocalCluster(options.base_port, store.settings, storage_node_count=1, shard_count=1) as cluster, keep_logs(cluster):
            cluster.create_mailboxes([ADDRESS])
            deliver_email(cluster, ADDRESS, "first")
            create_backup(cluster)
            cluster.signal_node("storage1", signal.SIGSTOP)
            copy_missing_files(store.directory, copy)
            cluster.signal_node("storage1", signal.SIGCONT)
            time.sleep(COPY_AGE_SECONDS)
            store.directory.rename(original)
            copy.rename(store.directory)
            time.sleep(5)
            deliver_email(cluster, ADDRESS, "second")
            instant = read_instant(cluster)
            confirmed_end = create_backup(cluster)["end"]
            if not options.control:
                copy_missing_files(original, store.directory)
            time.sleep(7)
        with EmptyCluster(options.base_port + RESTORED_PORT_OFFSET, store.settings, storage_node_count=1) as restored:
            found = restore_subjects(restored, ADDRESS, instant)
            return None if found == ["first", "second"] else (
                f"`backup create` confirmed {confirmed_end}, but the backup ends at {run_json(restored, 'backup', 'status')['end']}, and "
                f"{instant} gives {found!r}; `backup verify` exits with {restored.run_command('backup', 'verify').returncode}")


run_reproduction(__doc__, reproduce)
