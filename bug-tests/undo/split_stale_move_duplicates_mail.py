#!/usr/bin/env python3
"""After the commit, a session copies UIDs 1:2 and 3:4, then deletes 1:4. In the control the undo moves nothing.

Expected: each email is in Work, and a follow-up notice lists each original that stays. Got: two stay without a notice.
"""

import sys

sys.dont_write_bytecode = True
from misfiled_mail import count_follow_up_records, deliver_misfiled_mail, list_folders
from undo_support import run_script


def check(cluster, is_control):
    rewind_point, _, session = deliver_misfiled_mail(cluster, 4, is_control)
    cluster.run_undo(rewind_point, filter="keep;")
    session.execute_commands("UID COPY 1:2 Work", "UID COPY 3:4 Work", r"UID STORE 1:4 +FLAGS (\Deleted)", "UID EXPUNGE 1:4")
    folders = list_folders(cluster)
    if folders.count("Work") == 4 and len(folders) - 4 <= count_follow_up_records(cluster):
        return None
    return f"the messages are in {folders}, and no follow-up notice lists those that stayed"


run_script(check, __doc__, 24200)
