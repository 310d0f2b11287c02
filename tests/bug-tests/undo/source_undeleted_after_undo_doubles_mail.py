#!/usr/bin/env python3
r"""A deleted copy returns beside a source that loses \Deleted only after the cutover (pending-3).

Trigger: the user copies unread misfiled mail from Junk to Work, adds \Deleted to the source and empties Work. An undo repairs
the filter, and the user removes \Deleted in INBOX. The control expunges INBOX instead, and shows why the copy must return.
Expected: one message in INBOX.
Got: two messages in INBOX.
"""

import sys

sys.dont_write_bytecode = True
from misfiled_mail import DELETE_ALL, deliver_misfiled_mail, list_folders
from undo_support import Cluster, run_script


def check(cluster: Cluster, is_control: bool) -> str | None:
    rewind_point, _, session = deliver_misfiled_mail(cluster, 1)
    session.execute_commands("COPY 1 Work", r"STORE 1 +FLAGS (\Deleted)", "SELECT Work", *DELETE_ALL)
    cluster.run_undo(rewind_point, filter="keep;")
    session.execute_commands("SELECT INBOX", "EXPUNGE" if is_control else r"STORE 1:* -FLAGS (\Deleted)")
    folders = list_folders(cluster)
    return None if folders == ["INBOX"] else f"the email is in {folders}"


run_script(check, __doc__, 24200)
