#!/usr/bin/env python3
"""Unread misfiled mail moves to a folder "Old stuff", which an operator purges after the commit (L1).

In the control, the user empties that folder. Expected: the email is in a folder. Got: it is lost.
"""

import sys

sys.dont_write_bytecode = True
from misfiled_mail import DELETE_ALL, deliver_misfiled_mail, list_folders
from undo_support import Cluster, run_script


def check_purge(cluster: Cluster, is_control: bool) -> str | None:
    rewind_point, _, session = deliver_misfiled_mail(cluster, 1)
    session.execute_commands('CREATE "Old stuff"', 'MOVE 1 "Old stuff"')
    cluster.run_undo(rewind_point, filter="keep;")
    if is_control:
        session.execute_commands('SELECT "Old stuff"', *DELETE_ALL)
    else:
        print(cluster.run_cli("mailbox", "purge", "--folder", "Old stuff", "--older-than", "0s"))
    return None if list_folders(cluster) else "the email is in no folder"


run_script(check_purge, __doc__, 24200)
