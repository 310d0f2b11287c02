#!/usr/bin/env python3
r"""A paged COPY drops \Deleted from the copy of a live message that it names (cycle-4).

Trigger: INBOX has a message with \Deleted, and a cancelled client's copy of it. Between the pages of a COPY of both, a cutover
removes that copy. The control's cutover follows the COPY.
Expected: the copy of the live message has \Deleted (RFC 9051 6.4.7).
Got: no message in Archive has \Deleted.
"""

import re
import sys
from concurrent.futures import ThreadPoolExecutor

sys.dont_write_bytecode = True
from misfiled_mail import ADDRESS
from undo_support import Cluster, ImapSession, build_email, run_script, wait_for_copy_pages

DOUBLING_COUNT = 17
LIVE_UID = (1 << DOUBLING_COUNT) + 1
REMOVED_UID = LIVE_UID + 1


def count_copies(session: ImapSession) -> int:
    return int(re.search(r"MESSAGES (\d+)", session.execute_command("STATUS Archive (MESSAGES)")[0][0])[1])


def check(cluster: Cluster, is_control: bool) -> str | None:
    cluster.create_mailboxes(ADDRESS)
    session, observer = cluster.open_session(ADDRESS), cluster.open_session(ADDRESS)
    session.execute_command("APPEND INBOX", build_email("first"))
    session.execute_commands("SELECT INBOX", *["COPY 1:* INBOX"] * DOUBLING_COUNT)
    session.execute_command(r"APPEND INBOX (\Deleted)", build_email("deleted"))
    rewind_point = cluster.create_snapshot()
    with cluster.open_session(ADDRESS, "127.0.0.2") as cancelled_session:
        cancelled_session.execute_commands("SELECT INBOX", f"UID COPY {LIVE_UID} INBOX")
    session.execute_command("SELECT INBOX")
    cluster.run_undo(rewind_point, cancel_clients=["127.0.0.2"], commit=False)
    initial_status = observer.execute_command("STATUS INBOX (UIDNEXT)")
    with ThreadPoolExecutor() as executor:
        copy = executor.submit(session.execute_command, f"UID COPY 1:{REMOVED_UID} Archive")
        wait_for_copy_pages()
        while not copy.done() and is_control:
            pass
        cluster.call_api("POST", "/undo/commit")
        while not copy.done() and observer.execute_command("STATUS INBOX (UIDNEXT)") == initial_status:
            pass
        if not is_control and count_copies(observer) >= LIVE_UID:
            raise RuntimeError("the cutover did not come between the pages of the COPY")
    if re.search(r"NO \[(EXPUNGEISSUED|INUSE)\]", str(copy.exception())):
        if count_copies(observer) != 0:
            return "the refused COPY has left messages in Archive"
        session.execute_command("NOOP")  # NO [INUSE] does not report the cutover's expunge.
        session.execute_command(f"UID COPY 1:{REMOVED_UID} Archive")
    else:
        copy.result()
    session.execute_command("EXAMINE Archive")
    response = session.execute_command(f"UID FETCH {LIVE_UID} (FLAGS)")[0][0]
    return None if r"\Deleted" in response else f"the copy of UID {LIVE_UID} is {response}"


run_script(check, __doc__, 24200)
