#!/usr/bin/env python3
r"""An expunged copy that inherited \Deleted returns to INBOX beside its source (group-2).

Trigger: the user adds \Deleted to unread misfiled mail in Junk, copies it to Work and expunges both folders. An undo repairs
the filter. The control copies first, and adds \Deleted to each message.
Expected: one message in INBOX.
Got: two messages in INBOX.
"""

import sys

sys.dont_write_bytecode = True
from misfiled_mail import DELETE_ALL, deliver_misfiled_mail, list_folders
from undo_support import Cluster, run_script


def check(cluster: Cluster, is_control: bool) -> str | None:
    rewind_point, _, session = deliver_misfiled_mail(cluster, 1)
    if is_control:
        session.execute_commands("COPY 1 Work", *DELETE_ALL, "SELECT Work", *DELETE_ALL)
    else:
        session.execute_commands(r"STORE 1 +FLAGS (\Deleted)", "COPY 1 Work", "EXPUNGE", "SELECT Work", "EXPUNGE")
    if folders := list_folders(cluster):
        raise RuntimeError(f"expected no message before the undo, got {folders}")
    cluster.run_undo(rewind_point, filter="keep;")
    folders = list_folders(cluster)
    return None if folders == ["INBOX"] else f"the email is in {folders}"


run_script(check, __doc__, 24200)
