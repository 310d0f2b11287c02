#!/usr/bin/env python3
"""A new session sends UID MOVE 1:2 for messages that the undo has moved. In the control the undo moves nothing.

Expected (docs/reference/reliability.md, "Offline changes to mail that an undo moves"): OK without effect, and a follow-up
notice that lists both messages. In the control they move.
"""

import sys

sys.dont_write_bytecode = True
from misfiled_mail import ADDRESS, count_follow_up_records, deliver_misfiled_mail, list_folders
from undo_support import run_script


def check(cluster, is_control):
    rewind_point, folder, _ = deliver_misfiled_mail(cluster, 2, is_control)
    cluster.run_undo(rewind_point, filter="keep;")
    with cluster.open_session(ADDRESS) as session:
        session.execute_command(f"SELECT {folder}")
        session.execute_command("UID MOVE 1:2 Work")
    folders = list_folders(cluster)
    if is_control:
        return None if folders == ["Work"] * 2 else f"the messages are in {folders}"
    if folders == ["INBOX"] * 2 and count_follow_up_records(cluster) == 2:
        return None
    return f"the move got OK, the messages are in {folders}, and no follow-up notice lists both"


run_script(check, __doc__, 24200)
