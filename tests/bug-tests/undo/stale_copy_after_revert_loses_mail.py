#!/usr/bin/env python3
"""Misfiled mail that is copied through an old UID after a revert is lost (RUL-7).

Trigger: an undo repairs the filter and is reverted. The user copies the first UID of unread misfiled mail from Junk to Work,
and empties Work and then Junk. The undo runs again. The control copies the current UID.
Expected: the email returns to INBOX.
Got: the email is in no folder.
"""

import sys

sys.dont_write_bytecode = True
from misfiled_mail import DELETE_ALL, deliver_misfiled_mail, list_folders
from undo_support import Cluster, run_script


def check(cluster: Cluster, is_control: bool) -> str | None:
    rewind_point, _, session = deliver_misfiled_mail(cluster, 1)
    cluster.run_undo(rewind_point, filter="keep;")
    cluster.run_undo(rewind_point, revert_undos=["u1"])
    session.execute_commands("NOOP", f"UID COPY {2 if is_control else 1} Work")
    session.execute_commands("SELECT Work", *DELETE_ALL, "SELECT Junk", *DELETE_ALL)
    cluster.run_undo(rewind_point, filter="keep;")
    folders = list_folders(cluster)
    return None if folders == ["INBOX"] else f"the email is in {folders}"


run_script(check, __doc__, 24200)
