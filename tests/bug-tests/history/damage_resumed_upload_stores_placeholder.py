#!/usr/bin/env python3
"""A later delivery of the same bytes gets 250, but is stored with the placeholder of an earlier email (P1, P2).

Trigger:  while an undo is open, an email of 600 KB is delivered. The front-end remembers its upload for an hour, although it succeeded.
          One chunk is then damaged on the only replica and gets a placeholder. The sender sends the same bytes again. They have no
          Message-ID and no Received field, so they are a second email.
Expected: the second email has the bytes that the sender sent.
Got:      the front-end sends none of them, and the second email reads `[Lost to disk damage]`. `lost-emails.txt` does not list it.
Control:  no undo is open.
"""

import sys

sys.dont_write_bytecode = True
from damage_support import ADDRESS, FILLER_ADDRESS, PLACEHOLDER, SMALL_LOG_OPTION, build_text, damage_segments, fetch_email, trigger_checkpoint
from local_cluster import build_email, run_reproduction
from record_support import LoggedCluster, deliver_email, log_progress


def reproduce(options) -> str | None:
    text = build_text("report", 670)
    content = build_email("report", identity="none") + text
    with LoggedCluster(options.base_port, (SMALL_LOG_OPTION,), storage_node_count=1, shard_count=1, heap="384m") as cluster:
        cluster.create_mailboxes([ADDRESS, FILLER_ADDRESS])
        if not options.control:
            cluster.call_api("POST", "/snapshots", {"name": "before"})
            cluster.wait_for_undo(cluster.call_api("POST", "/undo/rewind", {"to": "snapshot:before"})["id"])
        trigger_checkpoint(cluster, cluster.storage_nodes)
        log_progress(f"first delivery: {deliver_email(cluster, [ADDRESS], content)}")
        for _ in range(2):
            trigger_checkpoint(cluster, cluster.storage_nodes)
        damage_segments(cluster, "storage1", text[300_000:300_060])
        if PLACEHOLDER not in fetch_email(cluster):
            raise RuntimeError("the first email has no placeholder")
        log_progress(f"second delivery: {deliver_email(cluster, [ADDRESS], content)}")
        email = fetch_email(cluster, 2)
        listed = [line for path in cluster.directory.rglob("lost-emails.txt") for line in path.read_text().splitlines()]
        return None if text in email else f"the second email has {email.count(PLACEHOLDER)} placeholder lines; lost-emails.txt has {listed}"


run_reproduction(__doc__, reproduce)
