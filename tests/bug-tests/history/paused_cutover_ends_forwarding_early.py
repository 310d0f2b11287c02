#!/usr/bin/env python3
"""After a paused commit, a write to a UID that the cutover has just retired gets OK and is dropped.

Trigger: no fault. With `--retention 60s`, an undo moves 65,536 messages of one mailbox from Archive back to Sent. The
operator runs `undo pause` shortly after `undo commit`, and `undo resume` 65 s later. `--control` waits before the commit.

Expected: for 60 s after the cutover, a write to an old UID is forwarded (docs/design/undo-rules.md, "Clients that are behind").

Got: within seconds of the cutover, `UID STORE` on an old UID gets OK and changes nothing. The forwarding window is counted
from the start of the cutover's stage, before the pause.
"""

import sys
import time

sys.dont_write_bytecode = True
from local_cluster import AdminError, LocalCluster, run_reproduction

RETENTION_SECONDS = 60
DOUBLING_COUNT = 16
PAUSE_DELAYS_SECONDS = (0.4, 0.15, 1.0)


def run_attempt(cluster: LocalCluster, address: str, pause_delay_seconds: float, is_control: bool) -> list[str] | None:
    """Returns the violations, or None if the pause came after the cutover."""
    status = cluster.replay_cancelled_move(address, DOUBLING_COUNT)
    session = cluster.open_imap(address)
    time.sleep((RETENTION_SECONDS + 5) * is_control)
    cluster.call_api("POST", "/undo/commit", {"repair_revision": status["repair_revision"]})
    if not is_control:
        time.sleep(pause_delay_seconds)
        try:
            cluster.call_api("POST", "/undo/pause", {})
        except AdminError:
            return None
        time.sleep(RETENTION_SECONDS + 5)
        is_cut_over = b"MESSAGES 0" not in session.require_ok("STATUS Sent (MESSAGES)").lines[0]
        if cluster.call_api("GET", "/undo")["state"] == "committing":
            cluster.call_api("POST", "/undo/resume", {})
        if is_cut_over:
            cluster.wait_for_undo(status["id"])
            return None
    while b"MESSAGES 0" in session.require_ok("STATUS Sent (MESSAGES)").lines[0]:
        time.sleep(0.1)
    cutover_time = time.monotonic()
    cluster.wait_for_undo(status["id"])
    for uid in range(1, 7):
        session.require_ok("SELECT Archive")
        reply = session.execute(f"UID STORE {uid} +FLAGS (queued{uid})")
        age_seconds = time.monotonic() - cutover_time
        if age_seconds > RETENTION_SECONDS / 2:
            break
        session.require_ok("EXAMINE Sent")
        if reply.outcome == "ok" and not session.require_ok(f"SEARCH 1:100 KEYWORD queued{uid}").lines[0].split()[2:]:
            return [f"{age_seconds:.0f} s after the cutover, UID STORE {uid} in Archive got OK and flagged no message"]
        print(f"{age_seconds:.0f} s after the cutover, UID STORE {uid} was forwarded")
        time.sleep(2)
    return []


def reproduce_bug(options) -> str | None:
    with LocalCluster(options.base_port, ("--retention", f"{RETENTION_SECONDS}s"), storage_node_count=1, shard_count=1, heap="1g") as cluster:
        for index, delay_seconds in enumerate(PAUSE_DELAYS_SECONDS):
            violations = run_attempt(cluster, f"user{index}@example.com", delay_seconds, options.control)
            if violations is not None:
                return "; ".join(violations) or None
    raise RuntimeError("every pause came after the cutover")


if __name__ == "__main__":
    run_reproduction(__doc__, reproduce_bug)
