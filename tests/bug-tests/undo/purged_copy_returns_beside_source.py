#!/usr/bin/env python3
"""An undo restores a purged copy of misfiled mail beside its source (replay-7).

Trigger: the user copies unread misfiled mail from Junk to Work. An operator purges Work, and an undo repairs the filter. In
the control the user empties Work instead.
Expected: one message in INBOX. By rule 6, a copy loses its return folder before a deletion if its source remains.
Got: two messages in INBOX.
"""

import sys

sys.dont_write_bytecode = True
from misfiled_mail import ADDRESS, DELETE_ALL, deliver_misfiled_mail, list_folders
from undo_support import Cluster, run_script


def check(cluster: Cluster, is_control: bool) -> str | None:
    rewind_point, _, session = deliver_misfiled_mail(cluster, 1)
    session.execute_command("COPY 1 Work")
    if is_control:
        session.execute_commands("SELECT Work", *DELETE_ALL)
    else:
        cluster.call_api("POST", "/purges", {"folder": "Work", "older_than": "0s", "mailbox": ADDRESS})
    cluster.run_undo(rewind_point, filter="keep;")
    folders = list_folders(cluster)
    return None if folders == ["INBOX"] else f"the email is in {folders}"


run_script(check, __doc__, 24200)
