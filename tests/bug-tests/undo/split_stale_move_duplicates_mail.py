#!/usr/bin/env python3
"""After the commit, a session copies UIDs 1:2 and 3:4, then deletes 1:4. In the control the undo moves nothing.

Expected: each email is in Work only. Got: two originals stay.
"""

import sys

sys.dont_write_bytecode = True
from misfiled_mail import deliver_misfiled_mail, list_folders
from undo_support import run_script


def check(cluster, is_control):
    rewind_point, _, session = deliver_misfiled_mail(cluster, 4, is_control)
    cluster.run_undo(rewind_point, filter="keep;")
    session.execute_commands("UID COPY 1:2 Work", "UID COPY 3:4 Work", r"UID STORE 1:4 +FLAGS (\Deleted)", "UID EXPUNGE 1:4")
    folders = list_folders(cluster)
    return None if folders == ["Work"] * 4 else f"the messages are in {folders}"


run_script(check, __doc__, 24200)
