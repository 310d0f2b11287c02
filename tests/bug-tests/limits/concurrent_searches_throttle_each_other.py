#!/usr/bin/env python3
"""A few concurrent searches of one mailbox take minutes instead of a second, on an idle front-end (LIM-4, LIM-5).

Trigger: 8 sessions of one mailbox send `SEARCH SUBJECT` on a folder of 8,192 small messages. A search waits for one of
the mailbox's two permits before each message. The pacer counts that wait as processor time and makes the search sleep
with the permit, so the next one waits as long.
Expected: "two search at a time", so the searches end within about 8 times the 0.1 s of one.
Got: they examine a few hundred messages a second together.
Control: the sessions search one after another.
"""

import argparse
import sys
import time
from concurrent.futures import ThreadPoolExecutor

sys.dont_write_bytecode = True
from harness import Cluster, ImapClient, run_check

ADDRESS = "user@example.com"
DOUBLING_COUNT = 13
ROUND_COUNT = 5
TIMEOUT_SECONDS = 30


def has_search_completed(session: ImapClient) -> bool:
    try:
        session.require_ok("SEARCH SUBJECT missing")
        return True
    except TimeoutError:
        return False


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--session-count", type=int, default=8)


def check(arguments: argparse.Namespace) -> tuple[bool, str]:
    with Cluster(arguments.base_port, shard_count=1) as cluster:
        cluster.create_mailboxes([ADDRESS])
        sessions = [cluster.open_imap(ADDRESS, timeout=TIMEOUT_SECONDS) for _ in range(arguments.session_count)]
        sessions[0].append_email("INBOX", b"Subject: hello\r\n\r\ntext\r\n")
        sessions[0].require_ok("SELECT INBOX")
        for _ in range(DOUBLING_COUNT):
            sessions[0].require_ok("COPY 1:* INBOX")
        for session in sessions:
            session.require_ok("EXAMINE INBOX")
        durations = []
        with ThreadPoolExecutor(1 if arguments.control else len(sessions)) as executor:
            for _ in range(ROUND_COUNT):
                start_time = time.monotonic()
                completed_count = sum(executor.map(has_search_completed, sessions))
                durations.append(round(time.monotonic() - start_time, 2))
                if completed_count < len(sessions):
                    return True, f"{completed_count} of {len(sessions)} searches ended in time; rounds took {durations} s"
        return False, f"rounds of {len(sessions)} searches took {durations} s"


run_check(check, 28600, add_arguments)
