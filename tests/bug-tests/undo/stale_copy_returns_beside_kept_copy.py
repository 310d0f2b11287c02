#!/usr/bin/env python3
r"""An expunged copy returns to INBOX beside an earlier copy that the undo has kept there (cycle-3).

Trigger: the user copies misfiled mail to Archive, adds \Deleted in Junk and empties Archive. An undo repairs the filter, and returns
the copy to INBOX. A stale session copies the old UID to Work. The user empties Work and expunges INBOX.
The control omits the stale COPY.
Expected: one message in INBOX, because a message of the group remains there.
Got: two messages in INBOX.
"""

import sys

sys.dont_write_bytecode = True
from misfiled_mail import DELETE_ALL, deliver_misfiled_mail, list_folders
from undo_support import Cluster, run_script


def check(cluster: Cluster, is_control: bool) -> str | None:
    rewind_point, _, session = deliver_misfiled_mail(cluster, 1)
    session.execute_commands("COPY 1 Archive", r"STORE 1 +FLAGS (\Deleted)", "SELECT Archive", *DELETE_ALL, "SELECT Junk")
    cluster.run_undo(rewind_point, filter="keep;")
    if not is_control:
        session.execute_commands("UID COPY 1 Work", "SELECT Work", *DELETE_ALL)
    session.execute_commands("SELECT INBOX", "EXPUNGE")
    folders = list_folders(cluster)
    return None if folders == ["INBOX"] else f"the email is in {folders}"


run_script(check, __doc__, 24200)
