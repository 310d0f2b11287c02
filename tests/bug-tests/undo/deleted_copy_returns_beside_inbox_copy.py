#!/usr/bin/env python3
"""A deleted copy returns to INBOX beside another copy of its source (pending-2).

Trigger: the user copies unread misfiled mail from Junk to Work, moves it from Junk to INBOX with COPY, STORE and EXPUNGE,
and empties Work. Then an undo repairs the filter. The control uses MOVE.
Expected: one message in INBOX, as before the undo.
Got: two messages in INBOX.
"""

import sys

sys.dont_write_bytecode = True
from misfiled_mail import DELETE_ALL, deliver_misfiled_mail, list_folders
from undo_support import Cluster, run_script


def check(cluster: Cluster, is_control: bool) -> str | None:
    rewind_point, _, session = deliver_misfiled_mail(cluster, 1)
    move_commands = ("MOVE 1 INBOX",) if is_control else ("COPY 1 INBOX", *DELETE_ALL)
    session.execute_commands("COPY 1 Work", *move_commands, "SELECT Work", *DELETE_ALL)
    cluster.run_undo(rewind_point, filter="keep;")
    folders = list_folders(cluster)
    return None if folders == ["INBOX"] else f"the email is in {folders}"


run_script(check, __doc__, 24200)
