#!/usr/bin/env python3
"""A move by COPY leaves its source behind if a cutover comes between the COPY and the deletion (move-1).

Trigger: a session copies misfiled mail from Junk to Archive. An undo moves the source to INBOX. The session then deletes the
source's old UID. In the control the deletion precedes the undo.
Expected: the email is in Archive only.
Got: it is in Archive and INBOX.
"""

import sys

sys.dont_write_bytecode = True
from misfiled_mail import deliver_misfiled_mail, list_folders
from undo_support import Cluster, run_script

DELETE_SOURCE = (r"UID STORE 1 +FLAGS (\Deleted)", "UID EXPUNGE 1")


def check(cluster: Cluster, is_control: bool) -> str | None:
    rewind_point, _, session = deliver_misfiled_mail(cluster, 1)
    session.execute_command("UID COPY 1 Archive")
    if is_control:
        session.execute_commands(*DELETE_SOURCE)
    cluster.run_undo(rewind_point, filter="keep;")
    if not is_control:
        session.execute_commands(*DELETE_SOURCE)
    folders = list_folders(cluster)
    return None if folders == ["Archive"] else f"the email is in {folders}"


run_script(check, __doc__, 24200)
