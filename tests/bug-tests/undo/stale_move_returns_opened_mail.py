#!/usr/bin/env python3
"""A forwarded MOVE gives a pending return to mail that the user has opened (pending-4).

Trigger: the user opens misfiled mail in Junk. After the cutover of the repair, the same session moves the old UID to Work and
empties Work. In the control the MOVE precedes the cutover.
Expected: opened and deleted mail stays deleted.
Got: the email returns to INBOX, unread.
"""

import sys

sys.dont_write_bytecode = True
from misfiled_mail import DELETE_ALL, deliver_misfiled_mail, list_folders
from undo_support import Cluster, run_script


def check(cluster: Cluster, is_control: bool) -> str | None:
    rewind_point, _, session = deliver_misfiled_mail(cluster, 1)
    session.execute_command("UID FETCH 1 BODY[]")
    if not is_control:
        cluster.run_undo(rewind_point, filter="keep;")
    session.execute_command("UID MOVE 1 Work")
    if is_control:
        cluster.run_undo(rewind_point, filter="keep;")
    session.execute_commands("SELECT Work", *DELETE_ALL)
    folders = list_folders(cluster)
    return None if folders == [] else f"the email is in {folders}"


run_script(check, __doc__, 24200)
