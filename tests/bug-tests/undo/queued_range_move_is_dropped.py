#!/usr/bin/env python3
"""A new session sends UID MOVE 1:2 for messages that the undo has moved. In the control the undo moves nothing.

Expected: the messages move, the command is refused, or a follow-up notice lists both. Got: OK without effect.
"""

import sys

sys.dont_write_bytecode = True
from misfiled_mail import ADDRESS, count_follow_up_records, deliver_misfiled_mail, list_folders
from undo_support import ImapError, run_script


def check(cluster, is_control):
    rewind_point, folder, _ = deliver_misfiled_mail(cluster, 2, is_control)
    cluster.run_undo(rewind_point, filter="keep;")
    with cluster.open_session(ADDRESS) as session:
        session.execute_command(f"SELECT {folder}")
        try:
            session.execute_command("UID MOVE 1:2 Work")
        except ImapError:
            return None
    folders = list_folders(cluster)
    if folders == ["Work"] * 2 or (folders == ["INBOX"] * 2 and count_follow_up_records(cluster) == 2):
        return None
    return f"the move got OK, the messages are in {folders}, and no follow-up notice lists both"


run_script(check, __doc__, 24200)
