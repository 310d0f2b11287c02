#!/usr/bin/env python3
"""When ext4 disks have no free block, a due checkpoint takes the replicas out of service, so reads fail until space returns (STO-4).

Trigger:  another program uses all free space on the disks of the three storage nodes. Needs root.
Expected: writes are refused, and mail that has been fetched before stays readable: "other reads continue even with no free space".
Got:      each replica fails to create its checkpoint's directory, and leaves service, again and again. Logins and fetches fail.
Control:  16 MiB stay free, which is also below every reserve.
"""

import contextlib
import os
import shutil
import sys
import threading
import time
from pathlib import Path

sys.dont_write_bytecode = True
from local_cluster import build_email, run_reproduction
from record_support import DiskCluster, deliver_email, enter_mount_namespace, get_data_directory, get_status, log_progress, poll_until

ADDRESS = "ann@example.org"
OBSERVATION_SECONDS = 50


def keep_disk_full(path: Path, free_bytes: int, is_stopped: threading.Event) -> None:
    """Also takes the space that the node releases, as a growing log file would."""
    with open(path, "wb") as file:
        while not is_stopped.wait(0.02):
            with contextlib.suppress(OSError):
                while (size_bytes := shutil.disk_usage(path).free - free_bytes) > 0:
                    os.posix_fallocate(file.fileno(), path.stat().st_size, size_bytes)
    path.unlink()


def read_email(cluster: DiskCluster) -> str:
    """Returns the error, or an empty string."""
    try:
        with contextlib.closing(cluster.open_imap(ADDRESS)) as session:
            session.require_ok("EXAMINE INBOX")
            return "" if b"body-first-end" in b"".join(session.require_ok("FETCH 1 (BODY.PEEK[])").lines) else "no body"
    except (OSError, RuntimeError) as error:
        return str(error)


def reproduce(options) -> str | None:
    enter_mount_namespace()
    with DiskCluster(options.base_port, ("--set=storage.log_size=16MiB",), shard_count=1, heap="256m") as cluster:
        cluster.create_mailboxes([ADDRESS])
        deliver_email(cluster, [ADDRESS], build_email("first"))
        # Every replica of a cluster that has run for an hour has a checkpoint. The small log brings that forward.
        for index in range(12):
            deliver_email(cluster, [ADDRESS], build_email(f"large{index}", size_bytes=2_000_000))
        time.sleep(2)
        deliver_email(cluster, [ADDRESS], build_email("last"))
        if error := read_email(cluster):
            raise RuntimeError(error)
        time.sleep(2)
        is_stopped = threading.Event()
        free_bytes = 16 << 20 if options.control else 0
        fillers = [threading.Thread(target=keep_disk_full, args=(get_data_directory(cluster, name) / "filler", free_bytes, is_stopped))
                   for name in cluster.storage_nodes]
        for filler in fillers:
            filler.start()
        start_seconds, errors = time.monotonic(), []
        try:
            while time.monotonic() < start_seconds + OBSERVATION_SECONDS:
                errors.append(read_email(cluster))
                log_progress(f"after {time.monotonic() - start_seconds:.0f} s: {errors[-1] or 'read'}")
                time.sleep(3)
            problems = get_status(cluster)["problems"]
        finally:
            is_stopped.set()
            for filler in fillers:
                filler.join()
        log_progress(f"readable again with free space: {bool(poll_until(lambda: not read_email(cluster), 120))}")
        if 2 * sum(map(bool, errors)) > len(errors):
            return f"{sum(map(bool, errors))} of {len(errors)} reads failed, with {max(errors)!r}; the problems were {problems}"
        return None


run_reproduction(__doc__, reproduce)
