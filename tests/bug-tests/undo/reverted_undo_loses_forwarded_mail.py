#!/usr/bin/env python3
"""Running a reverted repair again does not restore mail that a forwarded MOVE had moved (pending-5).

Trigger: after the cutover of the repair, a client moves unread misfiled mail from its old UID in Junk to Work. The undo is
reverted, the user moves the mail to Trash and empties that, and the repair runs again. In the control the first MOVE precedes
the first cutover.
Expected: the email returns to INBOX, by rules 4 and 6.
Got: the email is in no folder.
"""

import sys

sys.dont_write_bytecode = True
from misfiled_mail import DELETE_ALL, deliver_misfiled_mail, list_folders
from undo_support import Cluster, run_script


def check(cluster: Cluster, is_control: bool) -> str | None:
    rewind_point, _, session = deliver_misfiled_mail(cluster, 1)
    if is_control:
        session.execute_command("UID MOVE 1 Work")
    undo_id = cluster.run_undo(rewind_point, filter="keep;")["id"]
    if not is_control:
        session.execute_command("UID MOVE 1 Work")
    cluster.run_undo(rewind_point, revert_undos=[undo_id])
    session.execute_commands("SELECT Work", "MOVE 1 Trash", "SELECT Trash", *DELETE_ALL)
    cluster.run_undo(rewind_point, filter="keep;", override_later_filters=True)
    folders = list_folders(cluster)
    return None if folders == ["INBOX"] else f"the email is in {folders}"


run_script(check, __doc__, 24200)
