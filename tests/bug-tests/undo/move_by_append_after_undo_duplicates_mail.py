#!/usr/bin/env python3
"""A client that moves a message by APPEND and EXPUNGE gets it twice, if an undo left that email a return folder.

Trigger: misfiled mail moves from Junk to Work, and an undo repairs the filter. The client then moves it to Projects as a
synchronizer does: it downloads the body, appends it, and deletes the original. The control moves it before the undo.
Expected: one message, in Projects (rule 5 treats such an APPEND as a copy).
Got: the original also returns to INBOX, with a follow-up notice.
"""

import sys

sys.dont_write_bytecode = True
from misfiled_mail import DELETE_ALL, deliver_misfiled_mail, list_folders
from undo_support import Cluster, ImapSession, run_script


def move_by_append(session: ImapSession) -> None:
    session.execute_command("SELECT Work")
    _, literals = session.execute_command("FETCH 1 BODY.PEEK[]")[0]
    session.execute_command("APPEND Projects", literals[0])
    session.execute_commands(*DELETE_ALL)


def check(cluster: Cluster, is_control: bool) -> str | None:
    rewind_point, _, session = deliver_misfiled_mail(cluster, 1)
    session.execute_commands("CREATE Projects", "MOVE 1 Work")
    if is_control:
        move_by_append(session)
    cluster.run_undo(rewind_point, filter="keep;")
    if not is_control:
        move_by_append(session)
    folders = list_folders(cluster)
    return None if folders == ["Projects"] else f"the email is in {folders}"


run_script(check, __doc__, 24200)
