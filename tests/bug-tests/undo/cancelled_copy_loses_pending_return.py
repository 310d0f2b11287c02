#!/usr/bin/env python3
"""The reinstated message of a cancelled COPY has no pending return, so emptying its folder loses misfiled mail (replay-3).

Trigger: unread misfiled mail moves from Junk to Work, and an undo repairs the filter. A second address copies it to Old, and
the user empties Work. An undo cancels that address's writes, and changes no message. The user empties Old. In the control
the second undo is empty.
Expected: the email returns to INBOX, as it does both without the COPY and without its cancellation.
Got: the email is in no folder.
"""

import sys

sys.dont_write_bytecode = True
from misfiled_mail import ADDRESS, DELETE_ALL, deliver_misfiled_mail, list_folders
from undo_support import Cluster, run_script

CLIENT_ADDRESS = "127.0.0.9"


def check(cluster: Cluster, is_control: bool) -> str | None:
    rewind_point, _, session = deliver_misfiled_mail(cluster, 1)
    session.execute_commands("CREATE Old", "MOVE 1 Work")
    cluster.run_undo(rewind_point, filter="keep;")
    snapshot = cluster.create_snapshot()
    with cluster.open_session(ADDRESS, CLIENT_ADDRESS) as other:
        other.execute_commands("SELECT Work", "COPY 1 Old")
    session.execute_commands("SELECT Work", *DELETE_ALL)
    cluster.run_undo(snapshot, cancel_clients=[] if is_control else [CLIENT_ADDRESS])
    session.execute_commands("UNSELECT", "DELETE Old")
    folders = list_folders(cluster)
    return None if folders == ["INBOX"] else f"the email is in {folders}"


run_script(check, __doc__, 24200)
