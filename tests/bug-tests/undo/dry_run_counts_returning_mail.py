#!/usr/bin/env python3
"""`mailbox purge --dry-run` counts mail with a pending return as removed (model-5).

Trigger: the user moves two unread misfiled emails to Work, and an undo repairs the filter. The control has no undo.
Expected: the dry run for Work predicts the number of messages that the purge removes.
Got: it "would remove 2 messages". The purge removes none, and moves both to INBOX.
"""

import sys

sys.dont_write_bytecode = True
from misfiled_mail import ADDRESS, deliver_misfiled_mail, list_folders
from undo_support import Cluster, run_script


def check(cluster: Cluster, is_control: bool) -> str | None:
    rewind_point, _, session = deliver_misfiled_mail(cluster, 2)
    session.execute_command("MOVE 1:2 Work")
    if not is_control:
        cluster.run_undo(rewind_point, filter="keep;")
    command = ("mailbox", "purge", "--folder", "Work", "--older-than", "0s", "--mailbox", ADDRESS)
    (predicted_count,) = [value for value in cluster.run_cli(*command, "--dry-run").values() if type(value) is int]
    cluster.run_cli(*command)
    removed_count = 2 - len(list_folders(cluster))
    return None if predicted_count == removed_count else f"the dry run counted {predicted_count}, and the purge removed {removed_count}"


run_script(check, __doc__, 24200)
