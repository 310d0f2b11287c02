#!/usr/bin/env python3
"""A COPY of more than 500 messages stays partly applied if its shard is unavailable for a few seconds.

Trigger: the storage nodes are paused for 5 s once the first page of a COPY of 16,384 messages has applied. The control pauses none.
Expected: OK, and every message in the destination (RFC 9051 6.4.7). Got: BYE, and some messages.
"""

import os
import signal
import sys
import time

sys.dont_write_bytecode = True
from harness import Cluster, SetupError, build_email, run_script

ADDRESS = "user@example.com"
DOUBLING_COUNT = 14


def check_behaviour(cluster: Cluster, control: bool) -> str | None:
    cluster.create_mailboxes(ADDRESS)
    session, observer = cluster.open_session(ADDRESS), cluster.open_session(ADDRESS, 1)
    session.append_email("INBOX", build_email("message"))
    session.require_ok("SELECT INBOX")
    for _ in range(DOUBLING_COUNT):
        session.require_ok("COPY 1:* INBOX")
    process_ids = [] if control else [node["pid"] for node in cluster.nodes if node["role"] != "frontend"]

    def count_copies() -> int:
        return int(observer.require_ok("STATUS Archive (MESSAGES)").find_all(rb"MESSAGES (\d+)")[0])

    [tag] = session.send_commands("COPY 1:* Archive")
    deadline = time.monotonic() + 60
    while (copy_count := count_copies()) == 0:
        if time.monotonic() > deadline:
            raise SetupError("no page of the COPY applied within 60 s")
    if copy_count > 1 << (DOUBLING_COUNT - 1):
        raise SetupError(f"the COPY had {copy_count} messages before the pause")
    try:
        for process_id in process_ids:
            os.kill(process_id, signal.SIGSTOP)
        time.sleep(5)
    finally:
        for process_id in process_ids:
            os.kill(process_id, signal.SIGCONT)
    session.read_reply(tag)
    time.sleep(5)
    copy_count = count_copies()
    return None if copy_count == 1 << DOUBLING_COUNT else f"Archive has {copy_count} of {1 << DOUBLING_COUNT} messages"


run_script(check_behaviour, 25200)
