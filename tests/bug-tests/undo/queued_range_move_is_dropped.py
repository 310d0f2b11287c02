#!/usr/bin/env python3
"""A new session sends UID MOVE 1:2 for messages that the undo has moved. In the control the undo moves nothing.

Expected: both messages move.
"""

import sys

sys.dont_write_bytecode = True
from misfiled_mail import ADDRESS, deliver_misfiled_mail, list_folders
from undo_support import run_script


def check(cluster, is_control):
    rewind_point, folder, _ = deliver_misfiled_mail(cluster, 2, is_control)
    cluster.run_undo(rewind_point, filter="keep;")
    with cluster.open_session(ADDRESS) as session:
        session.execute_command(f"SELECT {folder}")
        session.execute_command("UID MOVE 1:2 Work")
    folders = list_folders(cluster)
    return None if folders == ["Work"] * 2 else f"the move got OK, and the messages are in {folders}"


run_script(check, __doc__, 24200)
