#!/usr/bin/env python3
"""A message without a pending return stands in for one that has it, and does not take it over (pending-6).

Trigger: after the cutover of the repair, a client copies unread misfiled mail from its old UID in Junk to Trash, and moves the
old UID to Work. It moves the copy to Archive, and empties Work and Archive. In the control the cutover follows these commands.
Expected: the email returns to INBOX.
Got: the email is in no folder.
"""

import sys

sys.dont_write_bytecode = True
from misfiled_mail import DELETE_ALL, deliver_misfiled_mail, list_folders
from undo_support import Cluster, run_script


def check(cluster: Cluster, is_control: bool) -> str | None:
    rewind_point, _, session = deliver_misfiled_mail(cluster, 1)
    if not is_control:
        cluster.run_undo(rewind_point, filter="keep;")
    session.execute_commands("UID COPY 1 Trash", "UID MOVE 1 Work", "SELECT Trash", "MOVE 1 Archive")
    session.execute_commands("SELECT Work", *DELETE_ALL, "SELECT Archive", *DELETE_ALL)
    if is_control:
        cluster.run_undo(rewind_point, filter="keep;")
    folders = list_folders(cluster)
    return None if folders == ["INBOX"] else f"the email is in {folders}"


run_script(check, __doc__, 24200)
