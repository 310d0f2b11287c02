#!/usr/bin/env python3
"""Cancelling the client that opened misfiled mail does not bring back the source of a deleted stale copy (group-3).

Trigger: another client opens misfiled mail, and the filter is repaired. The owner copies the old UID to Work, empties Work,
moves the old UID to Trash and empties Trash. A second undo cancels the other client. In the control it only marks the mail read.
Expected: the email is in INBOX, as in the control.
Got: the email is in no folder.
"""

import sys

sys.dont_write_bytecode = True
from misfiled_mail import ADDRESS, DELETE_ALL, deliver_misfiled_mail, list_folders
from undo_support import Cluster, run_script


def check(cluster: Cluster, is_control: bool) -> str | None:
    rewind_point, _, session = deliver_misfiled_mail(cluster, 1)
    with cluster.open_session(ADDRESS, "127.0.0.2") as cancelled_session:
        cancelled_session.execute_commands("SELECT Junk", r"UID STORE 1 +FLAGS (\Seen)" if is_control else "UID FETCH 1 BODY[]")
    cluster.run_undo(rewind_point, filter="keep;")
    session.execute_command("UID COPY 1 Work")
    with cluster.open_session(ADDRESS) as second_session:
        second_session.execute_commands("SELECT Work", *DELETE_ALL)
    session.execute_commands("UID MOVE 1 Trash", "SELECT Trash", r"UID STORE 1:* +FLAGS (\Deleted)", "EXPUNGE")
    cluster.run_undo(rewind_point, cancel_clients=["127.0.0.2"])
    folders = list_folders(cluster)
    return None if folders == ["INBOX"] else f"the email is in {folders}"


run_script(check, __doc__, 24200)
