#!/usr/bin/env python3
"""Each replayed verb takes time in proportion to the copies of its email, so a commit can fall behind for good (replay-family).

Trigger: a folder has 262,144 copies of one email. An undo cancels their move, and one session flags 400 copies between
two replays. In `cancelled` the undo cancels that session too, and in `cancelled-move` it cancels 400 moves of one copy each.
With `--control` the folder has 64 copies of each of 4,096 emails.

Expected: those writes replay faster than the session made them. Otherwise a commit cannot end while the session goes on.

Got: each write visits all copies.
"""

import sys
import time

sys.dont_write_bytecode = True
from local_cluster import LocalCluster, run_reproduction

ADDRESS = "user@example.com"
WRITE_COUNT = 400


def reproduce_bug(options) -> str | None:
    with LocalCluster(options.base_port, storage_node_count=1, shard_count=1, heap="2g") as cluster:
        doubling_count, email_count = (6, 4096) if options.control else (18, 1)
        status = cluster.replay_cancelled_move(ADDRESS, doubling_count, email_count)
        session = cluster.open_imap(ADDRESS, source_address=None if options.scenario == "flags" else "127.0.0.2")
        session.require_ok("SELECT Archive")

        def measure_replay_seconds() -> float:
            start = time.monotonic()
            cluster.call_api("POST", "/undo/replay", {})
            cluster.wait_for_undo(status["id"])
            return time.monotonic() - start

        base_seconds = measure_replay_seconds()
        start = time.monotonic()
        for index in range(WRITE_COUNT):
            session.require_ok("MOVE 1 Drafts" if options.scenario == "cancelled-move" else f"STORE {index + 1} +FLAGS.SILENT (label)")
        write_seconds = time.monotonic() - start
        replay_seconds = measure_replay_seconds() - base_seconds
        description = f"{WRITE_COUNT} writes took {write_seconds:.1f} s, and added {replay_seconds:.1f} s to the replay"
        print(description)
        return description if replay_seconds > write_seconds else None


if __name__ == "__main__":
    run_reproduction(__doc__, reproduce_bug, ("flags", "cancelled", "cancelled-move"))
