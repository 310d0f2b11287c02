#!/usr/bin/env python3
"""An export refuses the mailbox's own backup of an earlier release if a folder was restored from it before the upgrade.

Trigger: release 0.1.0 exports a mailbox, the user deletes a folder, and an import restores it. The cluster is upgraded, and the
scheduled export runs again. Release 0.2.0 behaves alike. With --control, the folder is not restored.
Expected (MIG-5; docs/guide/backup.md, "Backups"): a repeated export of the same mailbox updates its directory.
Got: every run exits with 1, because the restored messages have their old UIDs but new email ids.
"""

import argparse
import contextlib
import sys

sys.dont_write_bytecode = True
from local_cluster import LAUNCHER, Cluster, SetupError, build_previous_release, create_email, run_script, wait_until

ADDRESS = "ann@example.org"


def check_export(arguments: argparse.Namespace) -> str | None:
    with Cluster(arguments.base_port, launcher=build_previous_release()) as cluster:
        cluster.create_mailboxes(ADDRESS)
        backup_directory = cluster.directory / "backup"
        with contextlib.closing(cluster.open_session(ADDRESS)) as session:
            session.run_command("CREATE Work")
            session.append_email("Work", create_email("contract"))
            cluster.run_json("mailbox", "export", ADDRESS, "--maildir", backup_directory)
            session.run_command("DELETE Work")
        if not arguments.control:
            cluster.run_json("mailbox", "import", ADDRESS, "--maildir", backup_directory)
        cluster.launcher = LAUNCHER
        cluster.upgrade_by_full_stop()
        wait_until(lambda: cluster.run_json("cluster", "status")["installation_id"], 120, "the installation id", interval=1)
        exit_status, result = cluster.run_command("mailbox", "export", ADDRESS, "--maildir", backup_directory)
        if exit_status != 0 and "export into a new directory" not in str(result):
            raise SetupError(f"the export failed: {result}")
        return f"the export was refused: {result}" if exit_status else None


run_script(check_export, 27400)
