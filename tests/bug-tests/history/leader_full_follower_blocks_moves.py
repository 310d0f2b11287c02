#!/usr/bin/env python3
"""One node with a full disk blocks the moves between other nodes (REP-15). Needs root.

Trigger:  four nodes; another file leaves 60 MiB on the disk of storage1, while mail arrives.
          drain:     storage2 is drained. The shards that storage1 lacks have no other destination, so the status must say that the drain
                     waits. It must end once that file is deleted.
          add-node:  the empty storage4 is added, as `cluster status` advises.
          two-disks: storage1 has only 1 MiB, and storage2 falls below its reserve. The empty storage4 is added, and storage2 is drained.
Expected: the moves end, or in two-disks all mailboxes accept mail again, as they do in release 0.4.0.
Got:      no old replica is removed while storage1, which accepts no entries, has not applied the log.
Control:  the disk of storage1 is not filled.
"""

import contextlib
import os
import shutil
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

sys.dont_write_bytecode = True
from local_cluster import build_email, run_reproduction, wait_until
from quorum_support import get_data_directory, get_status, list_hosts, log_progress, poll_until
from record_support import DiskCluster, enter_mount_namespace

SHARD_COUNT = 12
ADDRESSES = [f"user{index}@example.org" for index in range(60)]
FREE_BYTES = 60 << 20
MOVE_TIMEOUT_SECONDS = 60


def deliver_mail(cluster: DiskCluster, stopped: threading.Event) -> None:
    while not stopped.wait(0.5):
        with contextlib.suppress(OSError), contextlib.closing(cluster.open_smtp()) as connection:
            connection.send_email(ADDRESSES, build_email(f"email{time.time_ns()}"))


def list_shards(cluster: DiskCluster, name: str) -> list[int]:
    return [shard for shard in range(SHARD_COUNT) if name in list_hosts(cluster, shard)]


def fill_disk(cluster: DiskCluster, name: str, free_bytes: int) -> None:
    directory = get_data_directory(cluster, name)
    with open(directory / "filler", "wb") as filler:
        os.posix_fallocate(filler.fileno(), 0, shutil.disk_usage(directory).free - free_bytes)


def count_refused_recipients(cluster: DiskCluster) -> int:
    def is_refused(address: str) -> bool:
        with contextlib.closing(cluster.open_smtp()) as connection:
            return all(connection.send_email([address], build_email(f"probe{time.time_ns()}"))[0][0] != "ok" for _ in range(2))

    with ThreadPoolExecutor(20) as pool:
        return sum(pool.map(is_refused, ADDRESSES))


def reproduce(options) -> str | None:
    enter_mount_namespace()
    with DiskCluster(options.base_port, storage_node_count=4, shard_count=SHARD_COUNT, heap="384m") as cluster:
        cluster.create_mailboxes(ADDRESSES)
        if options.scenario != "drain":
            cluster.call_api("POST", "/cluster/nodes/storage4/drain", {})
            wait_until(lambda: not list_shards(cluster, "storage4") and not get_status(cluster)["moving_shards"], 120, "an empty storage4")
        stopped = threading.Event()
        threading.Thread(target=deliver_mail, args=(cluster, stopped), daemon=True).start()
        if not options.control:
            fill_disk(cluster, "storage1", 1 << 20 if options.scenario == "two-disks" else FREE_BYTES)
        time.sleep(8)
        if options.scenario == "two-disks":
            fill_disk(cluster, "storage2", 400 << 20)
            time.sleep(3)
        if options.scenario != "drain":
            cluster.call_api("POST", "/cluster/nodes", {"name": "storage4", "rpc_address": f"127.0.0.1:{cluster.ports['storage4']['rpc']}"})
        if options.scenario != "add-node":
            cluster.call_api("POST", "/cluster/nodes/storage2/drain", {})

        def have_moves_ended() -> bool:
            is_placed = len(list_shards(cluster, "storage4")) >= 8 if options.scenario == "add-node" else not list_shards(cluster, "storage2")
            return is_placed and not get_status(cluster)["moving_shards"]

        log_progress("the moves start")
        if options.scenario == "drain" and not options.control:
            def awaits_only_space() -> bool:
                status = get_status(cluster)
                return (not status["moving_shards"] and not set(list_shards(cluster, "storage2")) & set(list_shards(cluster, "storage1"))
                        and any(problem.startswith("the drain of storage2 waits") for problem in status["problems"]))

            if not poll_until(awaits_only_space, MOVE_TIMEOUT_SECONDS):
                return f"the possible moves have not ended, or the status names no obstacle: {get_status(cluster)['problems']}"
            (get_data_directory(cluster, "storage1") / "filler").unlink()
        has_ended = poll_until(have_moves_ended, MOVE_TIMEOUT_SECONDS)
        stopped.set()
        status = get_status(cluster)
        log_progress(str({name: list_shards(cluster, name) for name in cluster.storage_nodes}))
        log_progress(str({key: status.get(key) for key in ("healthy", "moving_shards", "problems", "warnings")}))
        refused_count = count_refused_recipients(cluster)
        log_progress(f"{refused_count} of {len(ADDRESSES)} mailboxes refuse mail")
        # In two-disks, release 0.4.0 accepts mail again, but keeps reporting the moves.
        if refused_count or not (has_ended or options.scenario == "two-disks"):
            return f"{status['moving_shards']} shards still move after {MOVE_TIMEOUT_SECONDS} s; {refused_count} mailboxes refuse mail"
        return None


run_reproduction(__doc__, reproduce, ("drain", "add-node", "two-disks"))
