#!/usr/bin/env python3
"""Verbs before a cutover of release 0.2.0 replay under its rules, which leave misfiled mail in "Deleted Items".

Trigger: on 0.2.0, unread misfiled mail moves to "Deleted Items", and an unrelated undo commits. The repair follows the upgrade.
The control has no unrelated undo.
Expected: the email is in INBOX. Got: it stays in "Deleted Items", where emptying that folder loses it.
"""

import sys

sys.dont_write_bytecode = True
from misfiled_mail import deliver_misfiled_mail, list_folders
from previous_release import upgrade_cluster, use_previous_release
from undo_support import run_script


def check(cluster, is_control):
    rewind_point, _, session = deliver_misfiled_mail(cluster, 1)
    session.execute_commands('CREATE "Deleted Items"', 'MOVE 1 "Deleted Items"')
    if not is_control:
        cluster.run_undo(rewind_point)
    upgrade_cluster(cluster)
    cluster.run_undo(rewind_point, filter="keep;")
    folders = list_folders(cluster)
    return None if folders == ["INBOX"] else f"the email is in {folders}"


use_previous_release()

run_script(check, __doc__, 24200)
