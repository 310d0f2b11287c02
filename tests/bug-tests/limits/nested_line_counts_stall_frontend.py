#!/usr/bin/env python3
"""BODYSTRUCTURE of one deeply nested email stops IMAP for the other users of a front-end (LIM-4, LIM-5).

Trigger: 16 sessions of one mailbox repeat `FETCH (BODY BODYSTRUCTURE)` of a 50 MB email that is enclosed in 99 levels of
message/rfc822. Each level counts the lines of the whole email, and the thread does not pause meanwhile. The front-end
has 4 processors.
Expected: "A search or MIME scan gives up its thread every millisecond", so another user's NOOP is answered at once.
Got: the NOOP takes seconds.
Control: the email has one level.
"""

import argparse
import statistics
import sys
import time
from concurrent.futures import ThreadPoolExecutor

sys.dont_write_bytecode = True
from harness import Cluster, run_check

BUSY_ADDRESS = "busy@example.com"
OTHER_ADDRESS = "other@example.com"
SESSION_COUNT = 16
DURATION_SECONDS = 25
MAX_LATENCY_SECONDS = 1


def check(arguments: argparse.Namespace) -> tuple[bool, str]:
    level_count = 1 if arguments.control else 99
    content = b"Content-Type: message/rfc822\r\n\r\n" * level_count + b"Subject: inner\r\n\r\n"
    content += (b"x" * 70 + b"\r\n") * 720_000
    with Cluster(arguments.base_port, shard_count=1) as cluster:
        cluster.create_mailboxes([BUSY_ADDRESS, OTHER_ADDRESS])
        other_session = cluster.open_imap(OTHER_ADDRESS, timeout=300)
        other_session.require_ok("EXAMINE INBOX")
        cluster.open_imap(BUSY_ADDRESS).append_email("INBOX", content)
        deadline = time.monotonic() + DURATION_SECONDS

        def fetch_structures() -> None:
            session = cluster.open_imap(BUSY_ADDRESS, timeout=300)
            session.require_ok("EXAMINE INBOX")
            while time.monotonic() < deadline:
                session.run_command("FETCH 1 (BODY BODYSTRUCTURE)")

        latencies = []
        with ThreadPoolExecutor(SESSION_COUNT) as executor:
            for _ in range(SESSION_COUNT):
                executor.submit(fetch_structures)
            while time.monotonic() < deadline:
                start_time = time.monotonic()
                other_session.run_command("NOOP")
                latencies.append(time.monotonic() - start_time)
                time.sleep(0.2)
        slow_count = sum(latency > MAX_LATENCY_SECONDS for latency in latencies)
        return slow_count >= 2, (
            f"{slow_count} of another user's {len(latencies)} NOOPs took over {MAX_LATENCY_SECONDS} s; "
            f"mean {statistics.mean(latencies):.2f} s, maximum {max(latencies):.2f} s"
        )


run_check(check, 28600)
