#!/usr/bin/env python3
"""Reading an email with `FETCH BODY[]` ends the session while a staged cutover refuses the mailbox's writes.

Trigger: no fault. An undo moves 262,144 messages of one mailbox. During the commit, one session keeps adding a keyword to
messages spread over that folder, so the cutover refuses the mailbox's writes. A second session reads an email in INBOX that
the undo does not touch and that already has \\Seen. `--control` reads it with `BODY.PEEK[]`. The messages are
64 copies of each of 4,096 emails or, with `--scenario one-family`, all copies of one (replay-family).

Expected: "During undo, reads stay available" (P6), and "Reads go on" while writes are refused (docs/design/storage.md).

Got: the FETCH waits for 2 s, returns no body, and the server closes the connection with `BYE [UNAVAILABLE]`.
"""

import random
import sys
import threading
import time

sys.dont_write_bytecode = True
from local_cluster import LocalCluster, build_email, run_reproduction

ADDRESS = "user@example.com"
MESSAGE_COUNT = 262_144
DOUBLING_COUNTS = {"many-families": 6, "one-family": 18}
WRITE_SECONDS = 300
COMMIT_TIMEOUT_SECONDS = 600


def change_keywords(cluster: LocalCluster, stopped: threading.Event, outcomes: list[str]) -> None:
    session, generator = None, random.Random(1)
    while not stopped.wait(0.01):
        if not session or not session.is_open:
            session = cluster.open_imap(ADDRESS)
            session.require_ok("SELECT Archive")
        uids = ",".join(map(str, sorted(generator.sample(range(1, MESSAGE_COUNT), 200))))
        reply = session.execute(f"UID STORE {uids} +FLAGS.SILENT (label)")
        outcomes.append("refused" if "[UNAVAILABLE]" in reply.text else reply.outcome)
        if reply.outcome != "ok":
            print(f"write: {reply.outcome}: {reply.text}", flush=True)


def reproduce_bug(options) -> str | None:
    with LocalCluster(options.base_port, storage_node_count=1, shard_count=1, heap="2g") as cluster:
        doubling_count = DOUBLING_COUNTS[options.scenario]
        status = cluster.replay_cancelled_move(ADDRESS, doubling_count, MESSAGE_COUNT >> doubling_count)
        command = "FETCH 1 BODY.PEEK[]" if options.control else "FETCH 1 BODY[]"
        reader = cluster.open_imap(ADDRESS)
        reader.require_ok("APPEND INBOX (\\Seen)", build_email("read"))
        reader.require_ok("SELECT INBOX")
        reader.require_ok(command)
        stopped, outcomes, failures, read_count = threading.Event(), [], [], 0
        writer = threading.Thread(target=change_keywords, args=(cluster, stopped, outcomes), daemon=True)
        writer.start()
        cluster.call_api("POST", "/undo/commit", {"repair_revision": status["repair_revision"]})
        commit_time = time.monotonic()
        while (state := cluster.call_api("GET", "/undo")["state"]) == "committing" and time.monotonic() - commit_time < COMMIT_TIMEOUT_SECONDS:
            start = time.monotonic()
            if start - commit_time > WRITE_SECONDS:
                stopped.set()
            reply = reader.execute(command)
            read_count += 1
            if not any(b"body-read-end" in line for line in reply.lines) or reply.outcome != "ok":
                failures.append(f"`{command}` got `{reply.text}` after {time.monotonic() - start:.1f} s")
                reader = cluster.open_imap(ADDRESS)
                reader.require_ok("SELECT INBOX")
            time.sleep(0.1)
        stopped.set()
        writer.join(60)
        print(f"commit: {time.monotonic() - commit_time:.1f} s; {len(failures)} of {read_count} reads and "
              f"{len(outcomes) - outcomes.count('ok')} of {len(outcomes)} writes failed")
        if failures:
            return f"{len(failures)} reads failed during the undo; {failures[0]}"
        if state != "committed":
            return f"the undo is {state} after {COMMIT_TIMEOUT_SECONDS} s"
        if "refused" not in outcomes:
            return f"the cutover has refused no write, so it did not reach its stage within {WRITE_SECONDS} s of writes"
        return None


if __name__ == "__main__":
    run_reproduction(__doc__, reproduce_bug, tuple(DOUBLING_COUNTS))
