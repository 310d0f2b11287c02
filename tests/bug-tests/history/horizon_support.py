"""Clusters with a disk shortage or an advancing clock, and helpers for skipped mailboxes and expired history."""

from __future__ import annotations

import contextlib
import glob
import os
import shutil
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

from local_cluster import LocalCluster, build_email, wait_until

# The default of `storage.disk_reserve` is 512 MiB.
SHORTAGE_FREE_BYTES = 480 << 20
DISK_BYTES = 4 << 30


class LoggedCluster(LocalCluster):
    """Copies the nodes' logs to a new directory under $HORIZON_LOG_DIRECTORY, if that is set."""

    def __exit__(self, *exception_info: object) -> None:
        if parent := os.environ.get("HORIZON_LOG_DIRECTORY"):
            target = tempfile.mkdtemp(prefix=f"{Path(sys.argv[0]).stem}-", dir=parent)
            shutil.copytree(self.directory / "logs", target, dirs_exist_ok=True)
        super().__exit__(*exception_info)


class TmpfsCluster(LoggedCluster):
    """Each storage node's data directory is a tmpfs. It needs root, and executes the script again in a private mount namespace."""

    def __init__(self, *arguments: object, **keywords: object) -> None:
        if "HORIZON_MOUNT_NAMESPACE" not in os.environ:
            subprocess.run(["unshare", "--mount", "true"], check=True)
            os.execvpe("unshare", ["unshare", "--mount", sys.executable, *sys.argv], os.environ | {"HORIZON_MOUNT_NAMESPACE": "1"})
        super().__init__(*arguments, **keywords)

    def list_data_directories(self) -> list[Path]:
        return [self.directory / "data" / name for name in self.storage_nodes]

    def start_node(self, name: str) -> None:
        directory = self.directory / "data" / name
        if name in self.storage_nodes and not os.path.ismount(directory):
            directory.mkdir(parents=True, exist_ok=True)
            subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={DISK_BYTES}", "tmpfs", directory], check=True)
        super().start_node(name)

    def __exit__(self, *exception_info: object) -> None:
        self.kill_nodes(*self.processes)
        for directory in filter(os.path.ismount, self.list_data_directories()):
            subprocess.run(["umount", "--lazy", directory])
        super().__exit__(*exception_info)

    @contextlib.contextmanager
    def limit_disk_space(self) -> Iterator[None]:
        """Takes each disk below its reserve, so that the budget may shorten a window to a minute. Clients cannot add mail meanwhile."""
        for directory in self.list_data_directories():
            resize_tmpfs(directory, shutil.disk_usage(directory).used + SHORTAGE_FREE_BYTES)
        yield
        for directory in self.list_data_directories():
            resize_tmpfs(directory, DISK_BYTES)
        self.wait_until_healthy()
        time.sleep(3)


class ClockJumpCluster(LoggedCluster):
    """The storage nodes' wall clock and monotonic clock jump together, which stands for time without traffic. It needs libfaketime."""

    def start_node(self, name: str) -> None:
        if name not in self.storage_nodes:
            return super().start_node(name)
        if not (libraries := glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")):
            raise RuntimeError("libfaketime is not installed")
        if not self.get_clock_path(name).exists():
            self.set_clock_offset(name, 0)
        variables = {"LD_PRELOAD": libraries[0], "FAKETIME_TIMESTAMP_FILE": str(self.get_clock_path(name)), "FAKETIME_CACHE_DURATION": "1",
                     "FAKETIME_DONT_FAKE_MONOTONIC": "0", "FAKETIME_FORCE_MONOTONIC_FIX": "1"}
        os.environ.update(variables)
        try:
            return super().start_node(name)
        finally:
            for variable in variables:
                del os.environ[variable]

    def set_elapsed_hours(self, hour_count: int) -> None:
        for name in self.storage_nodes:
            self.set_clock_offset(name, hour_count * 3600)
        time.sleep(5)
        self.wait_until_healthy()


def resize_tmpfs(directory: Path, size_bytes: int) -> None:
    subprocess.run(["mount", "--options-mode", "ignore", "-o", f"remount,size={size_bytes}", directory], check=True)


def run_step(cluster: LocalCluster, undo_id: str, step: str, **body: object) -> dict:
    cluster.call_api("POST", f"/undo/{step}?id={undo_id}", body)
    return cluster.wait_for_undo(undo_id)


def open_undo(cluster: LocalCluster, **request: object) -> str:
    undo_id = cluster.call_api("POST", "/undo/rewind", request)["id"]
    cluster.wait_for_undo(undo_id)
    return undo_id


def commit_with_skip(cluster: LocalCluster, undo_id: str, skipped_addresses: list[str], **repair: object) -> None:
    run_step(cluster, undo_id, "repair", **repair)
    run_step(cluster, undo_id, "replay", skip=skipped_addresses)
    if (status := run_step(cluster, undo_id, "commit"))["state"] != "committed":
        raise RuntimeError(f"the undo ended as {status}")


def list_verbs(cluster: LocalCluster, address: str) -> list[str]:
    return [verb["verb"] for verb in cluster.call_api("GET", f"/mailboxes/{address}/history")["verbs"]]


def list_warnings(cluster: LocalCluster) -> list[str]:
    return cluster.call_api("GET", "/cluster")["warnings"]


def wait_for_expiry(cluster: LocalCluster, address: str, timeout_seconds: float = 120) -> None:
    wait_until(lambda: not list_verbs(cluster, address), timeout_seconds, f"the history of {address} to expire", 1)


def expunge_megabytes(cluster: LocalCluster, address: str, megabyte_count: int = 10, only_appends: bool = False) -> None:
    with contextlib.closing(cluster.open_imap(address)) as session:
        for index in range(megabyte_count):
            session.require_ok("APPEND Trash (\\Deleted)", build_email(f"large{index}", size_bytes=1_000_000))
        session.require_ok("SELECT Trash")
        session.require_ok("NOOP" if only_appends else "EXPUNGE")


def expunge_evenly(cluster: LocalCluster, addresses: list[str], only_appends: bool = False) -> None:
    """Expunges at least 10 MB in equal parts. If `addresses` are most of a shard's mailboxes, the budget shortens the shard's window."""
    for address in addresses:
        expunge_megabytes(cluster, address, -(-10 // len(addresses)), only_appends)


def filter_by_shard(cluster: LocalCluster, addresses: list[str], shard: int) -> list[str]:
    return [address for address in addresses if cluster.call_api("GET", f"/mailboxes/{address}")["shard"] == shard]
