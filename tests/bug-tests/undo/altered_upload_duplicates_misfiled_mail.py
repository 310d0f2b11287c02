#!/usr/bin/env python3
"""An email exists twice if a mail program deleted it, and then uploaded an altered copy (duplicate-1).

Trigger: a program moves misfiled mail from Junk to Work by download, EXPUNGE and APPEND, and adds a header field. The
control appends before the EXPUNGE.
Expected: after the undo, the email is only in Work.
Got: the original is in INBOX too.
"""

import sys

sys.dont_write_bytecode = True
from misfiled_mail import DELETE_ALL, deliver_misfiled_mail, list_folders
from undo_support import Cluster, run_script


def check(cluster: Cluster, is_control: bool) -> str | None:
    rewind_point, _, session = deliver_misfiled_mail(cluster, 1)
    with session:
        [(_, [content])] = session.execute_command("FETCH 1 BODY.PEEK[]")
        if not is_control:
            session.execute_commands(*DELETE_ALL)
        session.execute_command("APPEND Work", b"X-Archived-By: client\r\n" + content)
        if is_control:
            session.execute_commands(*DELETE_ALL)
    cluster.run_undo(rewind_point, filter="keep;")
    folders = list_folders(cluster)
    return None if folders == ["Work"] else f"the email is in {folders}, expected ['Work']"


run_script(check, __doc__, 24200)
