"""Functions that the tests of unreliable backup stores share."""

from __future__ import annotations

import contextlib
import os
import shutil
import signal
import uuid
from collections.abc import Iterator
from pathlib import Path

from local_cluster import LocalCluster
from vault_backup import list_maildir_subjects


@contextlib.contextmanager
def keep_logs(cluster: LocalCluster) -> Iterator[None]:
    """Copies the nodes' logs to the directory LOG_DIRECTORY, if that variable is set."""
    try:
        yield
    finally:
        if directory := os.environ.get("LOG_DIRECTORY"):
            shutil.copytree(cluster.directory / "logs", Path(directory, cluster.directory.name), dirs_exist_ok=True)


def restart_node(cluster: LocalCluster, name: str) -> None:
    cluster.kill_nodes(name, signal_number=signal.SIGTERM)
    cluster.start_node(name)
    cluster.wait_until_healthy()


def restore_subjects(cluster: LocalCluster, address: str, instant: str) -> list[str] | str:
    """Returns the sorted subjects that `address` had at `instant`, or the command's error message."""
    maildir = cluster.directory / f"maildir-{uuid.uuid4().hex}"
    result = cluster.run_command("backup", "restore", "--mailbox", address, "--maildir", maildir, "--at", instant)
    return list_maildir_subjects(maildir) if result.returncode == 0 else result.stderr.strip()


def copy_missing_files(source: Path, target: Path) -> None:
    """Like `rsync --ignore-existing`, it neither replaces nor deletes a file of `target`."""
    for path in sorted(source.rglob("*")):
        destination = target / path.relative_to(source)
        if not path.name.startswith(".") and not path.is_dir() and not destination.exists():
            destination.parent.mkdir(parents=True, exist_ok=True)
            temporary = destination.with_name(".copy")
            with contextlib.suppress(FileNotFoundError):
                shutil.copy(path, temporary)
                temporary.rename(destination)
