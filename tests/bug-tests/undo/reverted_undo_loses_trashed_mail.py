#!/usr/bin/env python3
"""A reverted undo still ends the protection of misfiled mail that is later moved to Trash (replay-2).

Trigger: unread misfiled mail moves from Junk to Work. An undo repairs the filter, and is reverted. The user moves the mail
to Trash and empties that. The same repair runs again. The control has an empty undo instead of the first repair.
Expected: the email is in INBOX, because a revert yields the mailbox without the reverted repair.
Got: the email is in no folder.
"""

import sys

sys.dont_write_bytecode = True
from misfiled_mail import DELETE_ALL, deliver_misfiled_mail, list_folders
from undo_support import Cluster, run_script


def check(cluster: Cluster, is_control: bool) -> str | None:
    rewind_point, _, session = deliver_misfiled_mail(cluster, 1)
    session.execute_command("MOVE 1 Work")
    repair = {} if is_control else {"filter": "keep;"}
    undo_id = cluster.run_undo(rewind_point, **repair)["id"]
    cluster.run_undo(rewind_point, revert_undos=[undo_id])
    session.execute_commands("SELECT Work", "MOVE 1:* Trash", "SELECT Trash", *DELETE_ALL)
    cluster.run_undo(rewind_point, filter="keep;", override_later_filters=True)
    folders = list_folders(cluster)
    return None if folders == ["INBOX"] else f"the email is in {folders}"


run_script(check, __doc__, 24200)
