"""Functions for the scripts that test the operator's commands."""

from __future__ import annotations

import contextlib
import os
import shutil
from collections.abc import Iterator
from pathlib import Path

from local_cluster import LocalCluster, build_email
from vault_backup import list_folders


@contextlib.contextmanager
def start_cluster(cluster: LocalCluster) -> Iterator[LocalCluster]:
    """Enters `cluster`. On exit, copies its logs to $NODE_LOG_DIRECTORY if that is set."""
    with cluster:
        try:
            yield cluster
        finally:
            if log_directory := os.environ.get("NODE_LOG_DIRECTORY"):
                shutil.copytree(cluster.directory / "logs", Path(log_directory) / cluster.directory.name, dirs_exist_ok=True)


def write_maildir(root: Path, subjects_by_folder: dict[str, list[str]], uid_validity: int = 0, size_bytes: int = 0) -> Path:
    """Writes a Maildir++. With `uid_validity`, each folder has a Dovecot UID list whose UIDs start at 1."""
    for folder_index, (folder, subjects) in enumerate(subjects_by_folder.items()):
        directory = root if folder == "INBOX" else root / f".{folder}"
        for name in ("cur", "new", "tmp"):
            (directory / name).mkdir(parents=True, exist_ok=True)
        uid_lines = [f"3 V{uid_validity + folder_index} N{len(subjects) + 1}"]
        for uid, subject in enumerate(subjects, 1):
            base_name = f"1700000000.{subject}.host"
            (directory / "cur" / f"{base_name}:2,S").write_bytes(build_email(subject, size_bytes=size_bytes))
            uid_lines.append(f"{uid} :{base_name}")
        if uid_validity:
            (directory / "dovecot-uidlist").write_text("\n".join(uid_lines) + "\n")
    return root


def run_imap_commands(cluster: LocalCluster, address: str, *commands: str, source_address: str | None = None) -> None:
    with contextlib.closing(cluster.open_imap(address, source_address=source_address)) as session:
        for command in commands:
            session.require_ok(command)


def list_folder_names(cluster: LocalCluster, address: str) -> list[str]:
    with contextlib.closing(cluster.open_imap(address)) as session:
        return list_folders(session)


def count_messages(cluster: LocalCluster, address: str) -> int:
    return cluster.call_api("GET", f"/mailboxes/{address}")["message_count"]
