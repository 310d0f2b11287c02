#!/usr/bin/env python3
"""A front-end throttles short, ordinary IMAP commands as if they were long searches (LIM-4, LIM-5).

Trigger: 100 users each repeat `FETCH 1 BODY[1]` of a 20-byte email, as a client does that opens a message. The pacer of
long scans counts the wait for the shard, up to 10 ms, as processor time. So a front-end with 4 processors admits only
three such waits at a time, and every other command sleeps. BODYSTRUCTURE, HEADER.FIELDS, SEARCH and LIST do the same.
Expected: only long searches and MIME scans pause, so the rate is near that of `FETCH 1 BODY[]`, as in release 0.2.0.
Got: about a tenth of that rate, with idle processors.
Control: both measurements use `FETCH 1 BODY[]`.
"""

import argparse
import re
import selectors
import statistics
import sys
import time

sys.dont_write_bytecode = True
from harness import Cluster, ImapClient, SetupError, run_check

USER_COUNT = 100
DURATION_SECONDS = 6
MAX_SLOWDOWN = 4
COMPLETION = re.compile(rb"(?:^|\n)t (\w+) .*\n$")


def measure_command(sessions: list[ImapClient], command: str) -> tuple[float, float]:
    """Repeats `command` in every session. Returns the commands per second and the median latency in milliseconds."""
    latencies = []
    deadline = time.monotonic() + DURATION_SECONDS
    start_times: dict[ImapClient, float] = {}
    responses: dict[ImapClient, bytes] = {}

    def start_command(session: ImapClient) -> None:
        start_times[session], responses[session] = time.monotonic(), b""
        session.send_command(command)

    with selectors.DefaultSelector() as selector:
        for session in sessions:
            selector.register(session.socket, selectors.EVENT_READ, session)
            start_command(session)
        while selector.get_map():
            for key, _ in selector.select():
                received = key.data.socket.recv(65536)
                responses[key.data] += received
                completion = COMPLETION.search(responses[key.data])
                if not received or (completion and completion[1] != b"OK"):
                    raise SetupError(f"{command} returned {responses[key.data][-200:]!r}")
                if completion:
                    latencies.append(time.monotonic() - start_times[key.data])
                    if time.monotonic() < deadline:
                        start_command(key.data)
                    else:
                        selector.unregister(key.fileobj)
    return len(latencies) / DURATION_SECONDS, statistics.median(latencies) * 1000


def check(arguments: argparse.Namespace) -> tuple[bool, str]:
    command = "FETCH 1 BODY[]" if arguments.control else "FETCH 1 BODY[1]"
    addresses = [f"user{index}@example.com" for index in range(USER_COUNT)]
    with Cluster(arguments.base_port, shard_count=2) as cluster:
        cluster.create_mailboxes(addresses)
        sessions = [cluster.open_imap(address) for address in addresses]
        for session in sessions:
            session.append_email("INBOX", b"Subject: hi\r\n\r\nhi\r\n")
            session.require_ok("SELECT INBOX")
        measure_command(sessions, command)
        baseline_rate, baseline_ms = measure_command(sessions, "FETCH 1 BODY[]")
        rate, latency_ms = measure_command(sessions, command)
        return baseline_rate > MAX_SLOWDOWN * rate, (
            f"{command} ran {rate:.0f} times a second with a median of {latency_ms:.1f} ms; "
            f"FETCH 1 BODY[] ran {baseline_rate:.0f} times with {baseline_ms:.1f} ms"
        )


run_check(check, 28600)
