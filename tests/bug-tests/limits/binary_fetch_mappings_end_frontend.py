#!/usr/bin/env python3
"""One user's FETCH commands exhaust a front-end's memory mappings, and the process ends (LIM-4).

Trigger: 80 sessions of one mailbox each fetch 980 partial `BINARY.PEEK[]` items and 19 `BODY.PEEK[]` items of one
720 KB email (the limit is 1,000 items), and do not read the response. Each `BINARY` item maps the spool file again, and
the mappings last until the message has been sent. Linux allows 65,530 mappings per process by default.
Expected: the sessions wait or get a retryable refusal, and the front-end serves the other users.
Got: the JVM exits, because it cannot map native memory.
Control: the 980 items are `BODY.PEEK[]` items.
"""

import argparse
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.dont_write_bytecode = True
from harness import Cluster, SetupError, run_check

ADDRESS = "reader@example.com"
OTHER_ADDRESS = "other@example.com"
SESSION_COUNT = 80
SMALL_ITEM_COUNT = 980
EMAIL = b"Subject: report\r\n\r\n" + (b"x" * 70 + b"\r\n") * 10_000


def check(arguments: argparse.Namespace) -> tuple[bool, str]:
    max_mapping_count = int(Path("/proc/sys/vm/max_map_count").read_text())
    item_name = "BODY" if arguments.control else "BINARY"
    small_items = [f"{item_name}.PEEK[]<0.{length}>" for length in range(1, SMALL_ITEM_COUNT + 1)]
    large_items = [f"BODY.PEEK[]<0.{len(EMAIL) + index}>" for index in range(19)]
    with Cluster(arguments.base_port, shard_count=1) as cluster:
        cluster.create_mailboxes([ADDRESS, OTHER_ADDRESS])
        cluster.open_imap(ADDRESS).append_email("INBOX", EMAIL)
        mappings_path = Path(f"/proc/{cluster.frontend['pid']}/maps")
        sessions = []
        peak_mapping_count = 0
        reply = "none"
        try:
            for _ in range(SESSION_COUNT):
                sessions.append(cluster.open_imap(ADDRESS, receive_buffer_bytes=4096))
                sessions[-1].require_ok("EXAMINE INBOX")
                # The last sessions take the mappings that remain.
                free_mapping_count = max_mapping_count - len(mappings_path.read_text().splitlines())
                item_count = max(1, min(SMALL_ITEM_COUNT, free_mapping_count - 1))
                sessions[-1].send_command(f"FETCH 1 ({' '.join(small_items[:item_count] + large_items)})")
                time.sleep(0.15)
                peak_mapping_count = max(peak_mapping_count, len(mappings_path.read_text().splitlines()))
            with ThreadPoolExecutor(8) as executor:
                list(executor.map(cluster.open_imap, [OTHER_ADDRESS] * 40))
            reply = cluster.send_email([OTHER_ADDRESS], EMAIL)
        except (OSError, SetupError) as error:
            reply = repr(error)
        time.sleep(2)
        exited_nodes = cluster.list_exited_nodes()
        has_bug = bool(exited_nodes) or not reply.startswith("250") or peak_mapping_count > 50_000
        return has_bug, (
            f"the front-end had {peak_mapping_count} of {max_mapping_count} mappings; "
            f"another user's delivery got {reply!r}; exited nodes: {exited_nodes}"
        )


run_check(check, 28600)
