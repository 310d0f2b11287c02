#!/usr/bin/env python3
"""A backup that release 0.2.0 began restores deleted mail from outdated files, also after the changelog's further export.

Trigger: 0.2.0 exports after each step. The user flags `invoice` and moves it from INBOX to Taxes, and renames Work,
which holds `plan`, to Job. Then the user deletes both emails. After the upgrade, the operator exports once more, as
CHANGELOG.md says, and imports. With --control, the upgrade precedes the first export.
Expected (MIG-4, docs/guide/backup.md): each email returns once, from its newest file: to Taxes with its flag, and to Job.
Got: exit status 0; `invoice` returns to INBOX without its flag, and `plan` to Work, which is created again.
"""

import argparse
import subprocess
import sys

sys.dont_write_bytecode = True
from local_cluster import LAUNCHER, Cluster, create_email, run_script, wait_until

ADDRESS = "ann@example.org"


def upgrade_cluster(cluster: Cluster) -> None:
    cluster.launcher = LAUNCHER
    cluster.upgrade_by_full_stop()
    wait_until(lambda: cluster.run_json("cluster", "status")["feature_level"] >= 3, 90, "feature level 3")


def read_flags(cluster: Cluster) -> list[tuple[str, str, list[str]]]:
    session = cluster.open_session(ADDRESS)
    folders = {folder: session.read_folder(folder)[1] for folder in session.list_folders()}
    return sorted((message["subject"], folder, message["flags"]) for folder in folders for message in folders[folder])


def check_restore(arguments: argparse.Namespace) -> str | None:
    previous_launcher = subprocess.check_output([".ci/build-previous-release", "0.2.0"], text=True).strip().splitlines()[-1]
    with Cluster(arguments.base_port, launcher=previous_launcher, storage_node_count=1) as cluster:

        def run_migration(command: str) -> None:
            print(command, cluster.run_json("mailbox", command, ADDRESS, "--maildir", cluster.directory / "backup"))

        if arguments.control:
            upgrade_cluster(cluster)
        cluster.create_mailboxes(ADDRESS)
        cluster.deliver_emails(ADDRESS, create_email("invoice"))
        session = cluster.open_session(ADDRESS)
        session.run_command("CREATE Work")
        session.append_email("Work", create_email("plan"))
        run_migration("export")
        for command in ("CREATE Taxes", "SELECT INBOX", "STORE 1 +FLAGS (\\Flagged)", "MOVE 1 Taxes", "RENAME Work Job"):
            session.run_command(command)
        expected = read_flags(cluster)
        run_migration("export")
        for folder in ("Taxes", "Job"):
            for command in (f"SELECT {folder}", "STORE 1 +FLAGS (\\Deleted)", "CLOSE"):
                session.run_command(command)
        run_migration("export")
        if not arguments.control:
            upgrade_cluster(cluster)
        run_migration("export")
        run_migration("import")
        actual = read_flags(cluster)
        return None if actual == expected else f"expected {expected}, got {actual}"


run_script(check_restore, 27400)
