#!/usr/bin/env python3
"""A copy of a backup that release 0.2.0 began restores deleted mail to an earlier folder (admin-6).

Trigger: 0.2.0 exports after each step. The user flags `invoice` and moves it from INBOX to Taxes, renames Work, which holds
`plan`, to Job, and deletes both emails. After the upgrade, the operator exports once more, copies the backup and imports the
copy. With --control, the operator imports the original. In the scenario `unexported`, no export follows the upgrade.
Expected (MIG-4): each email returns from its newest file: to Taxes with its flag, and to Job. In `unexported`, the
documented limit applies: each email returns exactly once, in a folder and with the flags that one of its files records.
Got: exit status 0, and an email returns from an outdated file, because the copy has new change times.
"""

import argparse
import shutil
import subprocess
import sys
import time
from pathlib import Path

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


def copy_backup(source_directory: Path, output_directory: Path) -> None:
    """Copies the files in the order of their paths and keeps their modification times, as `rsync -a` does."""
    for path in sorted(source_directory.rglob("*")):
        target = output_directory / path.relative_to(source_directory)
        if path.is_dir():
            target.mkdir(parents=True, exist_ok=True)
        else:
            shutil.copy2(path, target)
            # Each file gets a distinct change time, whatever the resolution of the file system's clock.
            time.sleep(0.02)


def check_restore(arguments: argparse.Namespace) -> str | None:
    previous_launcher = subprocess.check_output([".ci/build-previous-release", "0.2.0"], text=True).strip().splitlines()[-1]
    with Cluster(arguments.base_port, launcher=previous_launcher, storage_node_count=1) as cluster:

        def run_migration(command: str, directory_name: str = "backup") -> None:
            print(command, cluster.run_json("mailbox", command, ADDRESS, "--maildir", cluster.directory / directory_name))

        cluster.create_mailboxes(ADDRESS)
        cluster.deliver_emails(ADDRESS, create_email("invoice"))
        session = cluster.open_session(ADDRESS)
        session.run_command("CREATE Work")
        session.append_email("Work", create_email("plan"))
        earlier = read_flags(cluster)
        run_migration("export")
        for command in ("CREATE Taxes", "SELECT INBOX", "STORE 1 +FLAGS (\\Flagged)", "MOVE 1 Taxes", "RENAME Work Job"):
            session.run_command(command)
        expected = read_flags(cluster)
        run_migration("export")
        for folder in ("Taxes", "Job"):
            for command in (f"SELECT {folder}", "STORE 1 +FLAGS (\\Deleted)", "CLOSE"):
                session.run_command(command)
        run_migration("export")
        upgrade_cluster(cluster)
        if arguments.scenario == "exported":
            run_migration("export")
        copy_backup(cluster.directory / "backup", cluster.directory / "copy")
        run_migration("import", "backup" if arguments.control else "copy")
        actual = read_flags(cluster)
        if arguments.scenario == "unexported" and not arguments.control:
            is_within_limit = len(actual) == len(expected) and all(row in rows for row, *rows in zip(actual, earlier, expected))
            return None if is_within_limit else f"expected each email as in {earlier} or {expected}, got {actual}"
        return None if actual == expected else f"expected {expected}, got {actual}"


run_script(check_restore, 27400, scenarios=("exported", "unexported"))
