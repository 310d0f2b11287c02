#!/usr/bin/env python3
"""Unread misfiled mail moves to Archive, which is emptied after the commit (L1). The control uses a folder "Old stuff".

Expected: the email is in a folder. Got: it is lost.
"""

import sys

sys.dont_write_bytecode = True
from misfiled_mail import DELETE_ALL, deliver_misfiled_mail, list_folders
from undo_support import Cluster, run_script


def check_expunge(cluster: Cluster, is_control: bool) -> str | None:
    trash = '"Old stuff"' if is_control else "Archive"
    rewind_point, _, session = deliver_misfiled_mail(cluster, 1)
    session.execute_commands('CREATE "Old stuff"', f"MOVE 1 {trash}")
    cluster.run_undo(rewind_point, filter="keep;")
    session.execute_commands(f"SELECT {trash}", *DELETE_ALL)
    return None if list_folders(cluster) else "the email is in no folder"


run_script(check_expunge, __doc__, 24200)
