#!/usr/bin/env python3
"""Running a reverted repair again restores a deleted copy beside its source (replay-6).

Trigger: the user copies unread misfiled mail from Junk to Work. An undo repairs the filter, and is reverted. The user empties
Work. The same repair runs again. The control has an empty undo instead of the first repair.
Expected: one message in INBOX, because a removal takes effect "while another message of the group remains".
Got: two messages in INBOX.
"""

import sys

sys.dont_write_bytecode = True
from misfiled_mail import DELETE_ALL, deliver_misfiled_mail, list_folders
from undo_support import Cluster, run_script


def check(cluster: Cluster, is_control: bool) -> str | None:
    rewind_point, _, session = deliver_misfiled_mail(cluster, 1)
    session.execute_command("COPY 1 Work")
    repair = {} if is_control else {"filter": "keep;"}
    undo_id = cluster.run_undo(rewind_point, **repair)["id"]
    cluster.run_undo(rewind_point, revert_undos=[undo_id])
    session.execute_commands("SELECT Work", *DELETE_ALL)
    cluster.run_undo(rewind_point, filter="keep;", override_later_filters=True)
    folders = list_folders(cluster)
    return None if folders == ["INBOX"] else f"the email is in {folders}"


run_script(check, __doc__, 24200)
