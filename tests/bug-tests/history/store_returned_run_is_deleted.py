#!/usr/bin/env python3
"""Objects of a backup that were briefly missing count as expired when they return, and are deleted (store-1).

Trigger:  the shard's directory is missing from the store for about 30 s, in which the node restarts. The retention is the default of
          30 days. With --control, the node restarts after the objects have returned.
          --scenario init: `backup init` marks an empty store, the node restarts, and the old store's objects are copied into it.
          --scenario timer: no restart; `backup.retention` is 8 minutes, so the pruner runs every minute.
Expected: `backup verify` passes only if an instant that `backup create` confirmed a minute ago restores, with an email expunged since.
"""

import contextlib
import sys
import time

sys.dont_write_bytecode = True
from local_cluster import LocalCluster, run_reproduction, wait_until
from store_support import copy_missing_files, keep_logs, restart_node, restore_subjects
from vault_backup import create_backup, create_store, deliver_email, read_instant, run_checked

ADDRESS = "ann@example.com"


def reproduce(options) -> str | None:
    with create_store() as store:
        settings = (*store.settings, *(["--set=backup.retention=8m"] if options.scenario == "timer" else []))
        with LocalCluster(options.base_port, settings, storage_node_count=1, shard_count=1) as cluster, keep_logs(cluster):
            cluster.create_mailboxes([ADDRESS])
            create_backup(cluster)
            deliver_email(cluster, ADDRESS, "expunged")
            instant = read_instant(cluster)
            with contextlib.closing(cluster.open_imap(ADDRESS)) as session:
                for command in ("SELECT INBOX", "STORE 1 +FLAGS (\\Deleted)", "EXPUNGE"):
                    session.require_ok(command)
            create_backup(cluster)
            if restore_subjects(cluster, ADDRESS, instant) != ["expunged"]:
                raise RuntimeError(f"{instant} does not restore before the trigger")

            [missing] = store.directory.glob("*" if options.scenario == "init" else "*/shard-0")
            moved = missing.rename(store.directory.parent / "moved")
            [old_manifest] = [path.name for path in moved.glob("**/shard-0/checkpoints/*" if options.scenario == "init" else "checkpoints/*")]
            if options.scenario == "init":
                run_checked(cluster, "backup", "init")
            wait_until(lambda: list(store.directory.glob("*/shard-0/checkpoints/[0-9]*")), 60, "the checkpoint of a new run")
            create_backup(cluster)
            if not options.control:
                if options.scenario == "timer":
                    time.sleep(75)
                else:
                    restart_node(cluster, "storage1")
                    time.sleep(10)
            warnings = cluster.call_api("GET", "/cluster").get("warnings")
            copy_missing_files(moved, missing)
            restart_node(cluster, "storage1")
            time.sleep(10)
            start = create_backup(cluster)["start"]
            found = restore_subjects(cluster, ADDRESS, instant)
            return None if found == ["expunged"] else (
                f"the confirmed instant {instant} gives {found!r}; the backup begins at {start}; `backup verify` exits with "
                f"{cluster.run_command('backup', 'verify').returncode}; warnings: {warnings}; the returned manifest is "
                f"{'kept' if list(store.directory.glob(f'*/shard-0/checkpoints/{old_manifest}')) else 'deleted'}")


run_reproduction(__doc__, reproduce, ("restart", "init", "timer"))
