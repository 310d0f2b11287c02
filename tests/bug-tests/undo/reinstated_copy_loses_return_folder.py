#!/usr/bin/env python3
"""A copy from before the cutover loses its pending return when it is cancelled and rule 2 reinstates it (model-2).

Trigger: a client copies unread misfiled mail to Archive, and the filter is repaired. The owner moves the old UID to Work and empties Work.
A second undo cancels the first client and reports no change. The owner empties Archive. The control has no second undo.
Expected: the email returns to INBOX.
Got: the email is in no folder, and no notice says so.
"""

import sys

sys.dont_write_bytecode = True
from misfiled_mail import ADDRESS, DELETE_ALL, deliver_misfiled_mail, list_folders
from undo_support import Cluster, run_script


def check(cluster: Cluster, is_control: bool) -> str | None:
    rewind_point, _, session = deliver_misfiled_mail(cluster, 1)
    with cluster.open_session(ADDRESS, "127.0.0.2") as cancelled_session:
        cancelled_session.execute_commands("SELECT Junk", "UID COPY 1 Archive")
    cluster.run_undo(rewind_point, filter="keep;")
    session.execute_commands("UID MOVE 1 Work", "SELECT Work", *DELETE_ALL)
    if (folders := list_folders(cluster)) != ["Archive"]:
        raise RuntimeError(f"expected only the copy in Archive, got {folders}")
    if not is_control:
        cluster.run_undo(rewind_point, cancel_clients=["127.0.0.2"])
    session.execute_commands("SELECT Archive", r"UID STORE 1:* +FLAGS (\Deleted)", "EXPUNGE")
    folders = list_folders(cluster)
    return None if folders == ["INBOX"] else f"the email is in {folders}"


run_script(check, __doc__, 24200)
