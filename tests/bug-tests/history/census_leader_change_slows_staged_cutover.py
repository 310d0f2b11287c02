#!/usr/bin/env python3
"""After one change of leader, a staged cutover takes minutes instead of seconds (census-1).

Trigger: an undo cancels a MOVE of 524,288 messages in one mailbox. The shard's leader is stopped for 0.7 s, once the stage is open.
The control stops no node.
Expected: the commit ends within 2 minutes of the fault's end (P7).
Got: the earlier leader builds every further part as a follower, and each part waits until that follower learns the commit index.
"""

import contextlib
import re
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from local_cluster import LocalCluster, build_email, run_reproduction, wait_until
from quorum_support import find_leader, log_progress, read_log

ADDRESS = "user@example.org"
CANCELLED_ADDRESS = "127.0.0.2"
EMAIL_COUNT = 8192
SESSION_COUNT = 16
DOUBLING_COUNT = 6
STAGE_START_BYTES = 8 << 20
PAUSE_SECONDS = 0.7
MAX_DURATION_SECONDS = 120


def open_session(cluster: LocalCluster, source_address: str | None = None):
    session = cluster.open_imap(ADDRESS, source_address=source_address)
    session.socket.settimeout(600)
    return contextlib.closing(session)


def replay_cancelled_move(cluster: LocalCluster) -> dict:
    def append_emails(first_index: int) -> None:
        with open_session(cluster) as session:
            for index in range(first_index, EMAIL_COUNT, SESSION_COUNT):
                session.require_ok("APPEND Sent", build_email(f"bulk{index}"))

    cluster.create_mailboxes([ADDRESS])
    with ThreadPoolExecutor(SESSION_COUNT) as pool:
        list(pool.map(append_emails, range(SESSION_COUNT)))
    with open_session(cluster) as session:
        session.require_ok("SELECT Sent")
        for _ in range(DOUBLING_COUNT):
            session.require_ok("COPY 1:* Sent")
    cluster.call_api("POST", "/snapshots", {"name": "before-move"})
    with open_session(cluster, CANCELLED_ADDRESS) as session:
        session.require_ok("SELECT Sent")
        session.require_ok("MOVE 1:* Archive")
    log_progress("the messages are moved")
    for step, body in (("rewind", {"to": "snapshot:before-move"}), ("repair", {"cancel_clients": [CANCELLED_ADDRESS]}), ("replay", {})):
        status = cluster.wait_for_undo(cluster.call_api("POST", f"/undo/{step}", body)["id"])
    if status["state"] != "replayed":
        raise RuntimeError(f"the replay has failed: {status}")
    return status


def read_written_bytes(cluster: LocalCluster, name: str) -> int:
    return int(re.search(r"wchar: (\d+)", Path(f"/proc/{cluster.processes[name].pid}/io").read_text())[1])


def reproduce(options) -> str | None:
    with LocalCluster(options.base_port, shard_count=1, heap="8g") as cluster:
        status = replay_cancelled_move(cluster)
        cluster.wait_until_healthy()
        leader = wait_until(lambda: find_leader(cluster, 0), 30, "a leader of the shard")
        start_bytes = read_written_bytes(cluster, leader)
        log_progress("committing")
        cluster.call_api("POST", "/undo/commit", {"repair_revision": status["repair_revision"]})
        wait_until(lambda: read_written_bytes(cluster, leader) > start_bytes + STAGE_START_BYTES, 120, "the first parts of the stage", 0.02)
        log_progress("the stage is open")
        if not options.control:
            cluster.signal_node(leader, signal.SIGSTOP)
            time.sleep(PAUSE_SECONDS)
            cluster.signal_node(leader, signal.SIGCONT)
        start_seconds = time.monotonic()
        status = cluster.wait_for_undo(status["id"], 600)
        duration_seconds = time.monotonic() - start_seconds
        print(f"the undo is {status['state']} after {duration_seconds:.0f} s; the leader was {leader} and is {find_leader(cluster, 0)}")
        for name in cluster.storage_nodes:
            for line in read_log(cluster, name).splitlines():
                if "leads group shard-" in line or "UNDO_STEP_COMMIT" in line:
                    print(f"{name}: {line}")
        if status["state"] != "committed":
            raise RuntimeError(f"the commit has failed: {status}")
        if duration_seconds > MAX_DURATION_SECONDS:
            return f"the commit ended {duration_seconds:.0f} s after the fault's end"
        return None


run_reproduction(__doc__, reproduce)
