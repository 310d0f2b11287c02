#!/usr/bin/env python3
"""COPYUID lists a removed UID instead of the live UID whose message was copied (cycle-1).

Trigger: INBOX has two messages of one delivery. Between the pages of a COPY of both, a cutover removes the one with the lower UID.
The control's cutover follows the COPY.
Expected: COPYUID lists the UID of the remaining message, which the command has named and copied (RFC 4315 3).
Got: COPYUID omits that UID, and attributes its copy to the removed UID.
"""

import re
import sys
from concurrent.futures import ThreadPoolExecutor

sys.dont_write_bytecode = True
from misfiled_mail import ADDRESS
from undo_support import Cluster, ImapSession, build_email, run_script, wait_for_copy_pages

DOUBLING_COUNT = 17
REMOVED_UID = (1 << DOUBLING_COUNT) + 1
LIVE_UID = REMOVED_UID + 1


def count_copies(session: ImapSession) -> int:
    return int(re.search(r"MESSAGES (\d+)", session.execute_command("STATUS Archive (MESSAGES)")[0][0])[1])


def check(cluster: Cluster, is_control: bool) -> str | None:
    cluster.create_mailboxes(ADDRESS)
    session, observer = cluster.open_session(ADDRESS), cluster.open_session(ADDRESS)
    session.execute_command("APPEND INBOX", build_email("first"))
    session.execute_commands("CREATE Work", "SELECT INBOX", *["COPY 1:* INBOX"] * DOUBLING_COUNT)
    rewind_point = cluster.set_filter('require "fileinto"; fileinto "Work"; keep;')
    cluster.send_email(ADDRESS, build_email("Invoice"))
    session.execute_commands("SELECT Work", "MOVE 1 INBOX", "SELECT INBOX", f"UID FETCH {REMOVED_UID}:* (FLAGS)")
    cluster.run_undo(rewind_point, filter='require "fileinto"; fileinto "Work";', commit=False)
    initial_status = observer.execute_command("STATUS INBOX (UIDNEXT)")
    with ThreadPoolExecutor() as executor:
        copy = executor.submit(session.execute_command, f"UID COPY 1:{LIVE_UID} Archive")
        wait_for_copy_pages()
        while not copy.done() and is_control:
            pass
        cluster.call_api("POST", "/undo/commit")
        while not copy.done() and observer.execute_command("STATUS INBOX (UIDNEXT)") == initial_status:
            pass
        if not is_control and count_copies(observer) >= REMOVED_UID:
            raise RuntimeError("the cutover did not come between the pages of the COPY")
    if re.search(r"NO \[(EXPUNGEISSUED|INUSE)\]", str(copy.exception())):
        if count_copies(observer) != 0:
            return "the refused COPY has left messages in Archive"
        session.execute_command("NOOP")  # NO [INUSE] does not report the cutover's expunge.
        session.execute_command(f"UID COPY 1:{LIVE_UID} Archive")
    else:
        copy.result()
    source_uids = re.search(r"COPYUID \d+ (\S+)", session.completion)[1]
    if re.split("[:,]", source_uids)[-1] == str(LIVE_UID):
        return None
    if not any(f"UID {LIVE_UID}" in text for text, _ in session.execute_command(f"UID FETCH {LIVE_UID} (FLAGS)")):
        raise RuntimeError(f"UID {LIVE_UID} does not exist")
    return f"COPYUID omits the live UID {LIVE_UID}: its source UIDs are {source_uids}"


run_script(check, __doc__, 24200)
