#!/usr/bin/env python3
"""A COPY that names a message by two retired UIDs in different pages copies it twice (proof-1; P2, IMP-1).

Trigger: an undo and its revert give 300 emails in Junk new UIDs while a session has Junk selected. Its SEARCH announces the new
messages and holds back the expunges. The undo is repeated, and the session moves `1:*` to Work with COPY, STORE and EXPUNGE.
The control has 250 emails, whose UIDs fit one page.
Expected: Work has each email once.
Got: it has 100 of them twice.
"""

import collections
import sys

sys.dont_write_bytecode = True
from misfiled_mail import DELETE_ALL, deliver_misfiled_mail, list_folders
from undo_support import Cluster, run_script


def check(cluster: Cluster, is_control: bool) -> str | None:
    email_count = 250 if is_control else 300
    rewind_point, _, session = deliver_misfiled_mail(cluster, email_count)
    undo_id = cluster.run_undo(rewind_point, filter="keep;")["id"]
    cluster.run_undo(rewind_point, revert_undos=[undo_id])
    lines = [text for text, _ in session.execute_command("SEARCH ALL")]
    if f"* {2 * email_count} EXISTS" not in lines:
        raise RuntimeError(f"expected a view with both UIDs of each message, got {lines}")
    cluster.run_undo(rewind_point, filter="keep;")
    session.execute_commands("COPY 1:* Work", *DELETE_ALL)
    counts = dict(collections.Counter(list_folders(cluster)))
    return None if counts == {"Work": email_count} else f"{email_count} emails became the messages {counts}"


run_script(check, __doc__, 24200)
