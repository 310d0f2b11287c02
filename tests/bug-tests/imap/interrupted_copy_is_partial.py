#!/usr/bin/env python3
"""A COPY of more than 500 messages stays partly applied if its front-end dies.

Trigger: the front-end is killed once the first page of a COPY of 131,072 messages has applied. The control lets it run.
Expected: the destination has every message or none (RFC 9051 6.4.7). Got: some, which the client's retry duplicates.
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

    def count_copies() -> int:
        return int(observer.require_ok("STATUS Archive (MESSAGES)").find_all(rb"MESSAGES (\d+)")[0])

    session.require_ok("COPY 1:501 Drafts")  # It waits until the stage of the previous COPY is folded.
    [tag] = session.send_commands("COPY 1:* Archive")
    wait_for_copy_pages()
    if count_copies() == 1 << DOUBLING_COUNT:
        raise SetupError("the COPY completed before the trigger")
    if not control:
        os.kill(cluster.get_frontend()["pid"], signal.SIGKILL)
    session.read_reply(tag)
    time.sleep(3)
    copy_count = count_copies()
    return None if copy_count in (0, 1 << DOUBLING_COUNT) else f"Archive has {copy_count} of {1 << DOUBLING_COUNT} messages"


run_script(check_behaviour, 25200)
