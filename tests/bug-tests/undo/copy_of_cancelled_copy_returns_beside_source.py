#!/usr/bin/env python3
"""A deleted copy of a cancelled copy returns to INBOX beside the original message (cycle-2).

Trigger: a client copies misfiled mail from Junk to Archive, and the user empties Junk. An undo repairs the filter. The user
copies that copy to Work. A second undo cancels the client, and the user empties Work. The control does not empty Junk.
Expected: one message in INBOX, because the original message remains there.
Got: two messages in INBOX.
"""

import sys

sys.dont_write_bytecode = True
from misfiled_mail import ADDRESS, DELETE_ALL, deliver_misfiled_mail, list_folders
from undo_support import Cluster, run_script


def check(cluster: Cluster, is_control: bool) -> str | None:
    rewind_point, _, session = deliver_misfiled_mail(cluster, 1)
    with cluster.open_session(ADDRESS, "127.0.0.2") as cancelled_session:
        cancelled_session.execute_commands("SELECT Junk", "COPY 1 Archive")
    if not is_control:
        session.execute_commands(*DELETE_ALL)
    cluster.run_undo(rewind_point, filter="keep;")
    session.execute_commands("SELECT Archive", "COPY 1 Work")
    cluster.run_undo(rewind_point, cancel_clients=["127.0.0.2"])
    folders = list_folders(cluster)
    if folders.count("INBOX") != 1 or "Work" not in folders:
        raise RuntimeError(f"expected one message each in INBOX and Work, got {folders}")
    session.execute_commands("SELECT Work", *DELETE_ALL)
    folders = list_folders(cluster)
    return None if folders.count("INBOX") == 1 else f"the email is in {folders}"


run_script(check, __doc__, 24200)
