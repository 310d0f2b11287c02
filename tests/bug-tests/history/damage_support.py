"""Checkpoints, damage to stored bodies and retried reads for a `LocalCluster` with one shard."""

from __future__ import annotations

import contextlib
import hashlib
import time
import uuid
from pathlib import Path

from local_cluster import LocalCluster, build_email, parse_fetch, wait_until
from record_support import deliver_email, get_data_directory, invert_bytes, log_progress

ADDRESS = "ann@example.org"
FILLER_ADDRESS = "filler@example.org"
PLACEHOLDER = b"[Lost to disk damage]"
SMALL_LOG_OPTION = "--set=storage.log_size=16MiB"


def build_text(seed: str, line_count: int) -> bytes:
    """Returns `line_count` lines of 900 random 8-bit characters, which the store neither decodes nor compresses."""
    lines = (hashlib.shake_128(f"{seed}{index}".encode()).digest(1000).translate(None, b"\0\r\n.")[:900] for index in range(line_count))
    return b"".join(line + b"\r\n" for line in lines)


def list_checkpoints(cluster: LocalCluster, name: str) -> set[Path]:
    return set((get_data_directory(cluster, name) / "raft/groups/shard-0/checkpoints").glob("snapshot_*"))


def trigger_checkpoint(cluster: LocalCluster, names) -> None:
    """Delivers mail until each of the nodes has written a further checkpoint of shard 0. Needs `SMALL_LOG_OPTION`."""
    earlier = {name: list_checkpoints(cluster, name) for name in names}

    def has_checkpoints() -> bool:
        deliver_email(cluster, [FILLER_ADDRESS], build_email(uuid.uuid4().hex, size_bytes=1_000_000))
        return all(list_checkpoints(cluster, name) - earlier[name] for name in names)

    wait_until(has_checkpoints, 180, "a checkpoint on each replica", 0.2)


def find_files(cluster: LocalCluster, name: str, marker: bytes) -> list[Path]:
    """Returns the files of a node that contain `marker`."""
    paths = []
    for path in get_data_directory(cluster, name).rglob("*"):
        with contextlib.suppress(OSError):
            if path.is_file() and marker in path.read_bytes():
                paths.append(path)
    return paths


def damage_segments(cluster: LocalCluster, name: str, marker: bytes) -> None:
    """Inverts the first byte of `marker` in the node's segment files, which its checkpoint shares."""
    paths = [path for path in find_files(cluster, name, marker) if path.suffix == ".segment"]
    if not paths:
        raise RuntimeError(f"no segment file of {name} contains the marker")
    for path in paths:
        if (offset := path.read_bytes().find(marker)) >= 0:
            log_progress(f"damaging one byte of {path.relative_to(cluster.directory)} at offset {offset}")
            invert_bytes(path, offset, 1)


def try_fetch(cluster: LocalCluster, number: int = 1, address: str = ADDRESS) -> bytes | None:
    with contextlib.suppress(OSError, RuntimeError, IndexError, KeyError), contextlib.closing(cluster.open_imap(address)) as session:
        session.require_ok("EXAMINE INBOX")
        return parse_fetch(session.require_ok(f"FETCH {number} (BODY.PEEK[])").lines[0])["content"]
    return None


def fetch_email(cluster: LocalCluster, number: int = 1, address: str = ADDRESS, timeout_seconds: float = 120) -> bytes:
    return wait_until(lambda: try_fetch(cluster, number, address), timeout_seconds, f"message {number} of {address}", 1)


def log_status(cluster: LocalCluster, name: str) -> None:
    status = cluster.send_request(name, "GET", "/api/v1/cluster")[1]
    log_progress(" ".join(f"{key}={status.get(key)}" for key in ("healthy", "problems", "warnings")))


def wait_for_followers() -> None:
    """Followers apply their log every 200 ms."""
    time.sleep(2)
