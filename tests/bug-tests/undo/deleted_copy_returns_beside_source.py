#!/usr/bin/env python3
"""A copy of misfiled mail in Work is deleted before the undo. In the control the undo moves nothing.

Expected: one message in INBOX. Got: two.
"""

import sys

sys.dont_write_bytecode = True
from misfiled_mail import DELETE_ALL, deliver_misfiled_mail, list_folders
from undo_support import run_script


def check(cluster, is_control):
    rewind_point, _, session = deliver_misfiled_mail(cluster, 1, is_control)
    session.execute_commands("COPY 1 Work", "SELECT Work", *DELETE_ALL)
    cluster.run_undo(rewind_point, filter="keep;")
    folders = list_folders(cluster)
    return None if folders == ["INBOX"] else f"the email is in {folders}"


run_script(check, __doc__, 24200)
