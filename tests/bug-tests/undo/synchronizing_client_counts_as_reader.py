#!/usr/bin/env python3
r"""One session downloads a misfiled body. Another adds \Seen, waits 2.2 s and deletes. The control downloads nothing.

Expected: the undo restores the email, which nobody read. Got: it stays deleted, with no notice.
"""

import sys
import time

sys.dont_write_bytecode = True
from misfiled_mail import ADDRESS, DELETE_ALL, deliver_misfiled_mail, list_folders
from undo_support import run_script


def check(cluster, is_control):
    rewind_point, folder, session = deliver_misfiled_mail(cluster, 1)
    if not is_control:
        with cluster.open_session(ADDRESS) as synchronizer:
            synchronizer.execute_commands(f"EXAMINE {folder}", "FETCH 1 (BODY.PEEK[])")
    session.execute_command(r"STORE 1 +FLAGS (\Seen)")
    time.sleep(2.2)
    session.execute_commands(*DELETE_ALL)
    cluster.run_undo(rewind_point, filter="keep;")
    return None if list_folders(cluster) else "the email is in no folder"


run_script(check, __doc__, 24200)
