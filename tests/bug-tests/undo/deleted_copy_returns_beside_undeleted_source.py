#!/usr/bin/env python3
r"""A deleted copy returns beside a source that had \Deleted only temporarily (pending-3).

Trigger: the user copies unread misfiled mail from Junk to Work, adds \Deleted to the source, empties Work and removes \Deleted.
Then an undo repairs the filter. The control removes \Deleted before it empties Work.
Expected: one message in INBOX.
Got: two messages in INBOX.
"""

import sys

sys.dont_write_bytecode = True
from misfiled_mail import DELETE_ALL, deliver_misfiled_mail, list_folders
from undo_support import Cluster, run_script


def check(cluster: Cluster, is_control: bool) -> str | None:
    rewind_point, _, session = deliver_misfiled_mail(cluster, 1)
    undelete_commands = ("SELECT Junk", r"STORE 1 -FLAGS (\Deleted)")
    session.execute_commands("COPY 1 Work", r"STORE 1 +FLAGS (\Deleted)")
    if is_control:
        session.execute_commands(*undelete_commands)
    session.execute_commands("SELECT Work", *DELETE_ALL, *undelete_commands)
    cluster.run_undo(rewind_point, filter="keep;")
    folders = list_folders(cluster)
    return None if folders == ["INBOX"] else f"the email is in {folders}"


run_script(check, __doc__, 24200)
