#!/usr/bin/env python3
"""Unopened misfiled mail that was marked read in bulk gets no pending return from a forwarded MOVE (replay-4).

Trigger: the user marks Junk read without fetching a body, and moves its mail to Work, which serves as a trash. The MOVE
arrives after the cutover of the repair. The user empties Work. In the control the MOVE arrives before the cutover.
Expected: the email returns to INBOX, as it does if the cutover precedes or follows both commands.
Got: the email is in no folder.
"""

import sys

sys.dont_write_bytecode = True
from misfiled_mail import DELETE_ALL, deliver_misfiled_mail, list_folders
from undo_support import Cluster, run_script


def check(cluster: Cluster, is_control: bool) -> str | None:
    rewind_point, _, session = deliver_misfiled_mail(cluster, 1)
    session.execute_command(r"STORE 1:* +FLAGS (\Seen)")
    if is_control:
        session.execute_command("UID MOVE 1 Work")
    cluster.run_undo(rewind_point, filter="keep;")
    if not is_control:
        session.execute_command("UID MOVE 1 Work")
    session.execute_commands("SELECT Work", *DELETE_ALL)
    folders = list_folders(cluster)
    return None if folders == ["INBOX"] else f"the email is in {folders}"


run_script(check, __doc__, 24200)
