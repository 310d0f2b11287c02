#!/usr/bin/env python3
"""An undo that cancels an APPEND leaves a running COPY partial (group-4).

Trigger: a session copies 131,074 messages. After its first page, a cutover removes one of them, which a cancelled client has appended.
The control's cancelled client appends to Drafts instead.
Expected: Archive has every other message, or none (RFC 9051 6.4.7).
Got: BYE, with only the earlier pages copied.
"""

import re
import sys
from concurrent.futures import ThreadPoolExecutor

sys.dont_write_bytecode = True
from misfiled_mail import ADDRESS
from undo_support import Cluster, ImapSession, build_email, run_script, wait_for_copy_pages

DOUBLING_COUNT = 17
KEPT_MESSAGE_COUNT = (1 << DOUBLING_COUNT) + 1


def count_copies(session: ImapSession) -> int:
    return int(re.search(r"MESSAGES (\d+)", session.execute_command("STATUS Archive (MESSAGES)")[0][0])[1])


def check(cluster: Cluster, is_control: bool) -> str | None:
    cluster.create_mailboxes(ADDRESS)
    session, observer = cluster.open_session(ADDRESS), cluster.open_session(ADDRESS)
    session.execute_command("APPEND INBOX", build_email("first"))
    session.execute_commands("SELECT INBOX", *["COPY 1:* INBOX"] * DOUBLING_COUNT)
    rewind_point = cluster.create_snapshot()
    with cluster.open_session(ADDRESS, "127.0.0.2") as cancelled_session:
        cancelled_session.execute_command("APPEND Drafts" if is_control else "APPEND INBOX", build_email("cancelled"))
    session.execute_command("APPEND INBOX", build_email("last"))
    cluster.run_undo(rewind_point, cancel_clients=["127.0.0.2"], commit=False)
    initial_status = observer.execute_command("STATUS INBOX (UIDNEXT)")
    with ThreadPoolExecutor() as executor:
        copy = executor.submit(session.execute_command, "COPY 1:* Archive")
        wait_for_copy_pages()
        cluster.call_api("POST", "/undo/commit")
        while not copy.done() and observer.execute_command("STATUS INBOX (UIDNEXT)") == initial_status:
            pass
        if count_copies(observer) >= KEPT_MESSAGE_COUNT:
            raise RuntimeError("the cutover did not come between the pages of the COPY")
    copy_count = count_copies(observer)
    return None if copy_count in (0, KEPT_MESSAGE_COUNT) else f"the COPY ended after {copy_count} messages: {copy.exception()}"


run_script(check, __doc__, 24200)
