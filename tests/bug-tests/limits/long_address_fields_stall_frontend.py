#!/usr/bin/env python3
"""ENVELOPE of one email with a long From field stops IMAP for the other users of a front-end (LIM-4, LIM-5).

Trigger: four recipients repeat `FETCH ENVELOPE` of an email whose From field holds 10 MB of commas. The front-end parses the
field three times, and the thread does not pause meanwhile. The front-end has 4 processors.
Expected: "A search or MIME scan gives up its thread every millisecond", so another user's NOOP is answered at once.
Got: the NOOP takes about half a second.
Control: the same bytes in a field that ENVELOPE does not return.
"""

import argparse
import sys
import time
from concurrent.futures import ThreadPoolExecutor

sys.dont_write_bytecode = True
from harness import Cluster, SetupError, run_check

BUSY_ADDRESSES = [f"busy{index}@example.com" for index in range(4)]
OTHER_ADDRESS = "other@example.com"
DURATION_SECONDS = 15
MAX_LATENCY_SECONDS = 0.3


def check(arguments: argparse.Namespace) -> tuple[bool, str]:
    field = (b"X-Other: " if arguments.control else b"From: ") + b"\r\n ".join([b"," * 900] * 11_000)
    with Cluster(arguments.base_port, shard_count=1) as cluster:
        cluster.create_mailboxes([*BUSY_ADDRESSES, OTHER_ADDRESS])
        other_session = cluster.open_imap(OTHER_ADDRESS)
        other_session.require_ok("EXAMINE INBOX")
        if not (reply := cluster.send_email(BUSY_ADDRESSES, field + b"\r\n\r\nbody\r\n")).startswith("250"):
            raise SetupError(f"the delivery returned {reply}")
        deadline = time.monotonic() + DURATION_SECONDS

        def fetch_envelopes(address: str) -> None:
            session = cluster.open_imap(address)
            session.require_ok("EXAMINE INBOX")
            while time.monotonic() < deadline:
                session.run_command("FETCH 1 ENVELOPE")

        latencies = []
        with ThreadPoolExecutor(len(BUSY_ADDRESSES)) as executor:
            fetches = executor.map(fetch_envelopes, BUSY_ADDRESSES)
            while time.monotonic() < deadline:
                start_time = time.monotonic()
                other_session.require_ok("NOOP")
                latencies.append(time.monotonic() - start_time)
                time.sleep(0.05)
            list(fetches)
        slow_count = sum(latency > MAX_LATENCY_SECONDS for latency in latencies)
        return slow_count >= 3, (
            f"{slow_count} of another user's {len(latencies)} NOOPs took over {MAX_LATENCY_SECONDS} s; "
            f"maximum {max(latencies):.2f} s"
        )


run_check(check, 28200)
