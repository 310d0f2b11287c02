#!/usr/bin/env python3
"""A revert ends the return folders of mail that was moved and copied through one old UID (group-1).

Trigger: after a filter repair, one device moves the old UID of unread misfiled mail to Archive, and another copies it to Work.
The repair is reverted. The user moves both messages to Trash and empties it. The filter is repaired again.
The control copies the message by its UID in Archive.
Expected: the email returns to INBOX.
Got: the email is in no folder.
"""

import sys

sys.dont_write_bytecode = True
from misfiled_mail import ADDRESS, DELETE_ALL, deliver_misfiled_mail, list_folders
from undo_support import Cluster, run_script


def check(cluster: Cluster, is_control: bool) -> str | None:
    rewind_point, _, session = deliver_misfiled_mail(cluster, 1)
    with cluster.open_session(ADDRESS) as second_session:
        second_session.execute_command("SELECT Junk")
        cluster.run_undo(rewind_point, filter="keep;")
        session.execute_command("UID MOVE 1 Archive")
        if is_control:
            second_session.execute_command("SELECT Archive")
        second_session.execute_command("UID COPY 1 Work")
    cluster.run_undo(rewind_point, revert_undos=["u1"])
    if (folders := list_folders(cluster)) != ["Archive", "Work"]:
        raise RuntimeError(f"expected messages in Archive and Work, got {folders}")
    session.execute_commands("SELECT Work", "MOVE 1 Trash", "SELECT Archive", "MOVE 1 Trash", "SELECT Trash", *DELETE_ALL)
    cluster.run_undo(rewind_point, filter="keep;")
    folders = list_folders(cluster)
    return None if folders == ["INBOX"] else f"the email is in {folders}"


run_script(check, __doc__, 24200)
