#!/usr/bin/env python3
"""The source of a forwarded COPY still counts as copied after that copy's deletion (replay-5).

Trigger: after the cutover of the repair, a client copies unread misfiled mail from its old UID in Junk to Work, empties Work,
moves the old UID to Trash and empties Trash. In the control the cutover follows these commands.
Expected: the email stays in INBOX. By rule 6, "that source no longer counts as copied".
Got: the email is in no folder.
"""

import sys

sys.dont_write_bytecode = True
from misfiled_mail import deliver_misfiled_mail, list_folders
from undo_support import Cluster, run_script

DELETE_ALL_UIDS = (r"UID STORE 1:* +FLAGS (\Deleted)", "EXPUNGE")


def check(cluster: Cluster, is_control: bool) -> str | None:
    rewind_point, _, session = deliver_misfiled_mail(cluster, 1)
    if not is_control:
        cluster.run_undo(rewind_point, filter="keep;")
    session.execute_commands("UID COPY 1 Work", "SELECT Work", *DELETE_ALL_UIDS)
    session.execute_commands("SELECT Junk", "UID MOVE 1 Trash", "SELECT Trash", *DELETE_ALL_UIDS)
    if is_control:
        cluster.run_undo(rewind_point, filter="keep;")
    folders = list_folders(cluster)
    return None if folders == ["INBOX"] else f"the email is in {folders}"


run_script(check, __doc__, 24200)
