"""Retried deliveries, ext4 images, forced recoveries, a directory backup and a loopback relay for a `LocalCluster`."""

from __future__ import annotations

import contextlib
import fcntl
import json
import os
import re
import secrets
import shutil
import signal
import socketserver
import struct
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Iterator
from pathlib import Path

from local_cluster import LocalCluster, wait_until

EXT4_IOC_SHUTDOWN, EXT4_GOING_FLAGS_NOLOGFLUSH = 0x8004587D, 2


def log_progress(text: str) -> None:
    print(f"{time.strftime('%H:%M:%S')} {text}", flush=True)


class LoggedCluster(LocalCluster):
    """Copies the nodes' logs below the directory that the environment variable MAILREWIND_TEST_LOGS names, if it is set."""

    def __exit__(self, *exception_info: object) -> None:
        if (target := os.environ.get("MAILREWIND_TEST_LOGS")) and (self.directory / "logs").exists():
            shutil.copytree(self.directory / "logs", Path(target) / self.directory.name, dirs_exist_ok=True)
        super().__exit__(*exception_info)


class EmptyCluster(LoggedCluster):
    """Storage nodes without `cluster init`."""

    def __enter__(self) -> EmptyCluster:
        try:
            run_checked(self, "cluster", "up", "--no-start", *self.options)
            self.token = (self.directory / "admin.token").read_text().strip()
            (self.directory / "logs").mkdir(exist_ok=True)
            for name in self.get_node_names():
                text = (self.directory / "config" / f"{name}.yaml").read_text()
                self.ports[name] = {key: int(port) for key, port in re.findall(r"^(?:- protocol: )?(\w+):?\n  listen: [\d.]+:(\d+)", text, re.M)}
            for name in self.storage_nodes:
                self.start_node(name)
            wait_until_listening(self, *self.storage_nodes)
        except BaseException:
            self.__exit__()
            raise
        return self

    def start_frontends(self) -> None:
        for name in self.get_node_names()[len(self.storage_nodes):]:
            self.start_node(name)
        wait_until_listening(self, *self.get_node_names())


class DiskCluster(LoggedCluster):
    """Each storage node has its own ext4 image. Call `enter_mount_namespace` first."""

    def mount_disk(self, name: str, is_new: bool) -> None:
        image, directory = self.directory / f"{name}.image", get_data_directory(self, name)
        if os.path.ismount(directory):
            subprocess.run(["umount", directory], check=True)
        if is_new:
            image.unlink(missing_ok=True)
            subprocess.run(["mkfs.ext4", "-q", "-m0", "-N", "8192", image, "3G"], check=True, capture_output=True)
        directory.mkdir(parents=True, exist_ok=True)
        subprocess.run(["mount", "-o", "loop,discard", image, directory], check=True)
        shutil.rmtree(directory / "lost+found", ignore_errors=True)

    def start_node(self, name: str) -> None:
        if name in self.storage_nodes and not os.path.ismount(get_data_directory(self, name)):
            self.mount_disk(name, True)
        super().start_node(name)

    def cut_power(self, *names: str) -> None:
        for name in names:
            self.signal_node(name, signal.SIGSTOP)
        for name in names:
            descriptor = os.open(get_data_directory(self, name), os.O_RDONLY)
            fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH))
            os.close(descriptor)
        self.kill_nodes(*names)
        for name in names:
            self.mount_disk(name, False)

    def __exit__(self, *exception_info: object) -> None:
        self.kill_nodes(*self.processes)
        for name in self.storage_nodes:
            subprocess.run(["umount", get_data_directory(self, name)], capture_output=True)
            (self.directory / f"{name}.image").unlink(missing_ok=True)
        super().__exit__(*exception_info)


def enter_mount_namespace() -> None:
    """Executes the script again in a private mount namespace. Needs root."""
    if "RECORD_MOUNT_NAMESPACE" not in os.environ:
        subprocess.run(["unshare", "--mount", "true"], check=True)
        os.execvpe("unshare", ["unshare", "--mount", sys.executable, *sys.argv], os.environ | {"RECORD_MOUNT_NAMESPACE": "1"})


def run_checked(cluster: LocalCluster, *arguments: object) -> str:
    result = cluster.run_command(*arguments)
    if result.returncode != 0:
        raise RuntimeError(f"`{' '.join(map(str, arguments))}` exited with {result.returncode}: {result.stdout} {result.stderr}")
    return result.stdout


def run_json(cluster: LocalCluster, *arguments: object) -> dict:
    return json.loads(run_checked(cluster, *arguments, "--json"))


def get_data_directory(cluster: LocalCluster, name: str) -> Path:
    return cluster.directory / "data" / name


def get_status(cluster: LocalCluster) -> dict:
    return cluster.call_api("GET", "/cluster")


def find_leader(cluster: LocalCluster, shard: int) -> str | None:
    return next((node["name"] for node in get_status(cluster)["nodes"] if shard in (node.get("leader_shards") or [])), None)


def poll_until(condition, timeout_seconds: float, interval_seconds: float = 0.3):
    """Returns the first true result of `condition`, or None after `timeout_seconds`."""
    with contextlib.suppress(TimeoutError):
        return wait_until(condition, timeout_seconds, "a condition", interval_seconds)
    return None


def wait_until_listening(cluster: LocalCluster, *names: str) -> None:
    for name in names:
        wait_until(lambda: cluster.send_request(name, "GET", "/healthz", timeout_seconds=3)[0] == 200, 120, f"the admin port of {name}")


def deliver_email(cluster: LocalCluster, addresses: list[str], content: bytes, timeout_seconds: float = 90) -> list[str]:
    """Repeats the transaction until every recipient gets 250, and returns those replies."""
    def try_delivery() -> list[str] | None:
        with contextlib.suppress(OSError), contextlib.closing(cluster.open_smtp()) as connection:
            results = connection.send_email(addresses, content)
            return [reply for _, reply in results] if all(outcome == "ok" for outcome, _ in results) else None
        return None

    return wait_until(try_delivery, timeout_seconds, f"a delivery to {addresses}", 0.3)


def list_subjects(cluster: LocalCluster, address: str, folder: str = "INBOX") -> list[str]:
    with contextlib.closing(cluster.open_imap(address)) as session:
        return [message.get("subject", "") for message in session.list_messages(folder) if "$UndoNotice" not in message["flags"]]


def invert_bytes(path: Path, offset: int, byte_count: int = 64) -> None:
    with open(path, "r+b") as file:
        file.seek(offset)
        data = file.read(byte_count)
        file.seek(offset)
        file.write(bytes(byte ^ 0xFF for byte in data))
        file.flush()
        os.fsync(file.fileno())


def force_recovery(cluster: LocalCluster, *options: str) -> dict:
    """Repeats `cluster force-recover --accept-data-loss` until it succeeds."""
    def try_recovery() -> dict | None:
        result = cluster.run_command("cluster", "force-recover", "--accept-data-loss", "--json", *options)
        log_progress(f"force-recover: {result.returncode} {' '.join((result.stdout + result.stderr).split())[:600]}")
        return json.loads(result.stdout) if result.returncode == 0 else None

    return wait_until(try_recovery, 90, "a forced recovery", 2)


@contextlib.contextmanager
def create_backup_settings() -> Iterator[tuple[str, ...]]:
    """Yields the options of `cluster up` that select a temporary backup directory and key."""
    with tempfile.TemporaryDirectory(prefix="backup-") as name:
        directory = Path(name)
        (directory / "store").mkdir()
        (directory / "key").touch(0o600)
        (directory / "key").write_text(secrets.token_hex(32))
        yield f"--set=backup.url=file://{directory / 'store'}", f"--set=backup.key_file={directory / 'key'}"


class RelayHandler(socketserver.StreamRequestHandler):
    disable_nagle_algorithm = True

    def handle(self) -> None:
        recipient = ""
        with contextlib.suppress(OSError):
            self.wfile.write(b"220 relay.example ESMTP\r\n")
            while line := self.rfile.readline():
                reply = b"250 OK\r\n"
                if line[:4].upper() == b"RCPT":
                    recipient = re.search(rb"<(.*)>", line)[1].decode()
                    reply = b"451 4.3.0 Try again later\r\n" if self.server.is_deferring else reply
                elif line[:4].upper() == b"DATA":
                    self.wfile.write(b"354 Send the content\r\n")
                    lines = []
                    while (content_line := self.rfile.readline()) != b".\r\n":
                        if not content_line:
                            return
                        lines.append(content_line.removeprefix(b"."))
                    self.server.accepted.append((recipient, b"".join(lines), time.time()))
                self.wfile.write(reply)


class RelayServer(socketserver.ThreadingTCPServer):
    """Appends the recipient, content and time of each transaction to `accepted`. While `is_deferring` is set, RCPT gets 451."""

    allow_reuse_address = daemon_threads = True
    request_queue_size = 128

    def __init__(self, port: int) -> None:
        super().__init__(("127.0.0.1", port), RelayHandler)
        self.accepted: list[tuple[str, bytes, float]] = []
        self.is_deferring = False
        threading.Thread(target=self.serve_forever, daemon=True).start()
