"""Shared parts of the scripts that test the metering of filter runs."""

from __future__ import annotations

import os
import shutil
from pathlib import Path

from local_cluster import LocalCluster


class LoggedCluster(LocalCluster):
    """One storage node with a heap of 1 GiB by default. Copies the nodes' logs to LOG_DIRECTORY, if that is set."""

    def __init__(self, base_port: int, **keywords: object) -> None:
        super().__init__(base_port, **{"storage_node_count": 1, "heap": "1g", **keywords})

    def __exit__(self, *exception_info: object) -> None:
        if (target := os.environ.get("LOG_DIRECTORY")) and (self.directory / "logs").exists():
            shutil.copytree(self.directory / "logs", Path(target) / self.directory.name)
        super().__exit__(*exception_info)


def list_subjects(cluster: LocalCluster, address: str, folder: str) -> list[str]:
    session = cluster.open_imap(address)
    try:
        return [message.get("subject", "") for message in session.list_messages(folder)]
    finally:
        session.close()
