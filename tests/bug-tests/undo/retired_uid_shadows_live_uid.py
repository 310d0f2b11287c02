#!/usr/bin/env python3
"""A write that names a message by a retired UID and by its live UID counts only as forwarded (model-1).

Trigger: an undo and its revert give the mail in Junk new UIDs while a session has Junk selected. Its SEARCH announces the new
messages and holds back the expunges. It then empties Junk with `STORE 1:*`. The control names only the numbers that SEARCH returned.
Expected: Junk is empty, because the STORE names each message by its present sequence number.
Got: OK, but no message gets \\Deleted, and a follow-up notice reports them as restored.
"""

import sys

sys.dont_write_bytecode = True
from misfiled_mail import deliver_misfiled_mail, list_folders
from undo_support import Cluster, run_script


def check(cluster: Cluster, is_control: bool) -> str | None:
    rewind_point, _, session = deliver_misfiled_mail(cluster, 3)
    undo_id = cluster.run_undo(rewind_point, filter="keep;")["id"]
    cluster.run_undo(rewind_point, revert_undos=[undo_id])
    session.execute_command("SEARCH ALL")
    lines = [text for text, _ in session.execute_command("SEARCH ALL")]
    if "* SEARCH 4 5 6" not in lines:
        raise RuntimeError(f"expected the sequence numbers 4 to 6, got {lines}")
    session.execute_commands(rf"STORE {'4:6' if is_control else '1:*'} +FLAGS (\Deleted)", "EXPUNGE")
    folders = list_folders(cluster)
    return f"the deleted messages are still in {folders}" if folders else None


run_script(check, __doc__, 24200)
