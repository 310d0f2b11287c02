#!/usr/bin/env python3
"""The return folder of a forwarded MOVE outlives the revert of its undo, so deleted junk mail appears in INBOX.

Trigger: a mistaken undo moves a message from Junk to INBOX. A client that is behind moves its old UID to "Old stuff". The undo
is reverted, and the user empties "Old stuff". In the control the MOVE precedes the undo.
Expected: the email is removed, because no repair in force files it into INBOX.
Got: it moves to INBOX, with a follow-up notice of the reverted undo.
"""

import sys

sys.dont_write_bytecode = True
from misfiled_mail import DELETE_ALL, deliver_misfiled_mail, list_folders
from undo_support import Cluster, run_script

MOVE = 'UID MOVE 1 "Old stuff"'


def check(cluster: Cluster, is_control: bool) -> str | None:
    rewind_point, _, session = deliver_misfiled_mail(cluster, 1)
    session.execute_command('CREATE "Old stuff"')
    if is_control:
        session.execute_command(MOVE)
    undo_id = cluster.run_undo(rewind_point, filter="keep;")["id"]
    if not is_control:
        session.execute_command(MOVE)
    cluster.run_undo(rewind_point, revert_undos=[undo_id])
    session.execute_commands('SELECT "Old stuff"', *DELETE_ALL)
    folders = list_folders(cluster)
    return f"the email is in {folders}" if folders else None


run_script(check, __doc__, 24200)
