#!/usr/bin/env python3
"""A skipped forwarded deletion removes the \\Seen of mail that its user has opened in the new folder (model-4).

Trigger: after the cutover, a stale session marks misfiled mail read through its old UID. Another session opens it in INBOX. The stale
session then deletes the old UID, which rule 6 skips. In the control the stale session does not mark it read.
Expected: the message keeps \\Seen, because it was opened after it had gained the flag while displaced.
Got: the message is unread.
"""

import sys

sys.dont_write_bytecode = True
from misfiled_mail import ADDRESS, deliver_misfiled_mail
from undo_support import NOTICE_KEYWORD, Cluster, run_script


def check(cluster: Cluster, is_control: bool) -> str | None:
    rewind_point, _, stale_session = deliver_misfiled_mail(cluster, 1)
    cluster.run_undo(rewind_point, filter="keep;")
    if not is_control:
        stale_session.execute_command(r"UID STORE 1 +FLAGS (\Seen)")
    with cluster.open_session(ADDRESS) as session:
        session.execute_commands("SELECT INBOX", "FETCH 1 BODY.PEEK[]", r"STORE 1 +FLAGS (\Seen)")
    stale_session.execute_commands(r"UID STORE 1 +FLAGS (\Deleted)", "EXPUNGE")
    (message,) = [message for message in cluster.list_messages(ADDRESS) if NOTICE_KEYWORD not in message["flags"]]
    if len(cluster.list_notices(ADDRESS)) != 2:
        raise RuntimeError("expected a follow-up notice for the skipped deletion")
    return None if "\\Seen" in message["flags"] else f"the opened message in {message['folder']} has the flags {message['flags']}"


run_script(check, __doc__, 24200)
