#!/usr/bin/env python3
"""Deleted mail that a wrong repair returned after its cutover stays in INBOX when that repair is reverted (model-6).

Trigger: the user moves spam from Junk to Work. A wrong repair keeps it, so emptying Work returns it to INBOX. The repair is reverted.
In the control the user empties Work before the wrong repair's cutover, which also brings the spam to INBOX.
Expected: the mailbox without the repair, in which the user's deletion holds.
Got: the spam stays in INBOX, and the revert reports no change.
"""

import sys

sys.dont_write_bytecode = True
from misfiled_mail import DELETE_ALL, deliver_misfiled_mail, list_folders
from undo_support import Cluster, run_script


def check(cluster: Cluster, is_control: bool) -> str | None:
    rewind_point, _, session = deliver_misfiled_mail(cluster, 1)
    session.execute_commands("MOVE 1 Work", "SELECT Work")
    if is_control:
        session.execute_commands(*DELETE_ALL)
    undo_id = cluster.run_undo(rewind_point, filter="keep;")["id"]
    if not is_control:
        session.execute_commands(*DELETE_ALL)
    if (folders := list_folders(cluster)) != ["INBOX"]:
        raise RuntimeError(f"expected the email in INBOX before the revert, got {folders}")
    cluster.run_undo(rewind_point, revert_undos=[undo_id])
    folders = list_folders(cluster)
    return f"the deleted email is in {folders} after the revert" if folders else None


run_script(check, __doc__, 24200)
