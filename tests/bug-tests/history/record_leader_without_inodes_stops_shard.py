#!/usr/bin/env python3
"""A leader whose disk has free blocks but no free inode keeps its shard, which accepts no mail (REP-1, STO-4).

Trigger:  another program uses all inodes on the disk of one of three nodes, which leads the shard. Mail with attachments arrives. Needs root.
Expected: as when that disk has no free block, another node leads within seconds.
Got:      the leader waits for "space" and keeps the leadership, so no delivery is acknowledged.
Control:  the program uses all blocks instead.
"""

import contextlib
import itertools
import os
import shutil
import sys
import threading
import time
from pathlib import Path

sys.dont_write_bytecode = True
from local_cluster import build_email, run_reproduction
from record_support import DiskCluster, deliver_email, enter_mount_namespace, find_leader, get_data_directory, get_status, log_progress

ADDRESS = "ann@example.org"
OBSERVATION_SECONDS = 150
MAX_PAUSE_SECONDS = 30


def exhaust_disk(directory: Path, uses_blocks: bool, is_exhausted: threading.Event, is_stopped: threading.Event) -> None:
    """Also takes what the node releases."""
    numbers = itertools.count()
    while not is_stopped.wait(0.05):
        with contextlib.suppress(OSError):
            while not uses_blocks or shutil.disk_usage(directory).free > 0:
                with open(directory / str(next(numbers)), "wb") as file:
                    if uses_blocks:
                        os.posix_fallocate(file.fileno(), 0, shutil.disk_usage(directory).free)
        is_exhausted.set()


def reproduce(options) -> str | None:
    enter_mount_namespace()
    with DiskCluster(options.base_port, shard_count=1, heap="256m") as cluster:
        cluster.create_mailboxes([ADDRESS])
        deliver_email(cluster, [ADDRESS], build_email("first"))
        leader = find_leader(cluster, 0)
        directory = get_data_directory(cluster, leader) / "other-program"
        directory.mkdir()
        is_exhausted, is_stopped = threading.Event(), threading.Event()
        filler = threading.Thread(target=exhaust_disk, args=(directory, options.control, is_exhausted, is_stopped))
        filler.start()
        try:
            is_exhausted.wait(120)
            log_progress(f"the disk of the leader {leader} is exhausted")
            for index in range(3):
                start_seconds, status = time.monotonic(), {}
                while time.monotonic() < start_seconds + OBSERVATION_SECONDS:
                    with contextlib.suppress(TimeoutError):
                        deliver_email(cluster, [ADDRESS], build_email(f"attachment{index}", size_bytes=20_000), 10)
                        break
                    status = get_status(cluster)
                    log_progress(f"no delivery; {find_leader(cluster, 0)} leads, healthy is {status['healthy']}, problems {status['problems']}")
                if (pause_seconds := time.monotonic() - start_seconds) > MAX_PAUSE_SECONDS:
                    return f"the shard accepted no mail for {pause_seconds:.0f} s; the last problems were {status.get('problems')}"
                log_progress(f"delivered after {pause_seconds:.1f} s")
        finally:
            is_stopped.set()
            filler.join()
        return None


run_reproduction(__doc__, reproduce)
