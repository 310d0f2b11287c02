#!/usr/bin/env python3
"""A COPY of more than 500 messages stays partly applied if its shard is unavailable for a few seconds.

Trigger: the storage nodes are paused for 5 s once the first page of a COPY of 131,072 messages has applied. The control pauses none.
Expected: every message once, after a retry if the COPY failed (RFC 9051 6.4.7). Got: some messages twice.
"""

import os
import signal
import sys
import time

sys.dont_write_bytecode = True
from harness import Cluster, SetupError, build_email, run_script, wait_for_copy_pages

ADDRESS = "user@example.com"
DOUBLING_COUNT = 17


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

    session.require_ok("COPY 1:501 Drafts")  # It waits until the stage of the previous COPY is folded.
    [tag] = session.send_commands("COPY 1:* Archive")
    wait_for_copy_pages()
    copy_count = count_copies()
    if copy_count > 1 << (DOUBLING_COUNT - 1):
        raise SetupError(f"the COPY had {copy_count} messages before the pause")
    try:
        for process_id in process_ids:
            os.kill(process_id, signal.SIGSTOP)
        time.sleep(5)
    finally:
        for process_id in process_ids:
            os.kill(process_id, signal.SIGCONT)
    if session.read_reply(tag).status != "OK":
        session = cluster.open_session(ADDRESS)
        session.require_ok("SELECT INBOX")
        session.require_ok("COPY 1:* Archive")
    time.sleep(5)
    copy_count = count_copies()
    return None if copy_count == 1 << DOUBLING_COUNT else f"Archive has {copy_count} of {1 << DOUBLING_COUNT} messages"


run_script(check_behaviour, 25200)
