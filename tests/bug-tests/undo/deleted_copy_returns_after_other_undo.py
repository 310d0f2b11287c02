#!/usr/bin/env python3
"""A copy of misfiled mail is deleted after an unrelated undo, and before the repair. The control has no unrelated undo.

Expected: one message in INBOX. Got: two.
"""

import sys

sys.dont_write_bytecode = True
from misfiled_mail import DELETE_ALL, deliver_misfiled_mail, list_folders
from undo_support import run_script


def check(cluster, is_control):
    rewind_point, _, session = deliver_misfiled_mail(cluster, 1)
    session.execute_command("COPY 1 Work")
    if not is_control:
        cluster.run_undo(rewind_point)
    session.execute_commands("SELECT Work", *DELETE_ALL)
    cluster.run_undo(rewind_point, filter="keep;")
    folders = list_folders(cluster)
    return None if folders == ["INBOX"] else f"the email is in {folders}"


run_script(check, __doc__, 24200)
