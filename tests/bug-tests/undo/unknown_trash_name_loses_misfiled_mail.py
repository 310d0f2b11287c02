#!/usr/bin/env python3
"""Unread misfiled mail moves to a folder "Old stuff", which is emptied after the commit. The control names it "Bin".

Expected: the email is in a folder. Got: it is lost.
"""

import sys

sys.dont_write_bytecode = True
from misfiled_mail import deliver_misfiled_mail, list_folders
from undo_support import run_script


def check(cluster, is_control):
    trash = "Bin" if is_control else '"Old stuff"'
    rewind_point, _, session = deliver_misfiled_mail(cluster, 1)
    session.execute_commands(f"CREATE {trash}", f"MOVE 1 {trash}")
    cluster.run_undo(rewind_point, filter="keep;")
    session.execute_commands(f"SELECT {trash}", r"UID STORE 1:* +FLAGS (\Deleted)", "EXPUNGE")
    return None if list_folders(cluster) else "the email is in no folder"


run_script(check, __doc__, 24200)
