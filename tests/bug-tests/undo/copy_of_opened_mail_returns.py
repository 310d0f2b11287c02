#!/usr/bin/env python3
"""A deleted copy returns although the user has opened and deleted its source (RUL-7).

Trigger: the user copies unread misfiled mail from Junk to Work, and an undo repairs the filter. The user opens and deletes
the source in INBOX, and empties Work. The control opens the copy instead.
Expected: opened and deleted mail stays deleted.
Got: the email returns to INBOX, unread.
"""

import sys

sys.dont_write_bytecode = True
from misfiled_mail import DELETE_ALL, deliver_misfiled_mail, list_folders
from undo_support import Cluster, run_script


def check(cluster: Cluster, is_control: bool) -> str | None:
    rewind_point, _, session = deliver_misfiled_mail(cluster, 1)
    session.execute_command("COPY 1 Work")
    cluster.run_undo(rewind_point, filter="keep;")
    session.execute_commands("SELECT Work" if is_control else "SELECT INBOX", "FETCH 1 BODY[]")
    session.execute_commands("SELECT INBOX", *DELETE_ALL, "SELECT Work", *DELETE_ALL)
    folders = list_folders(cluster)
    return None if folders == [] else f"the email is in {folders}"


run_script(check, __doc__, 24200)
