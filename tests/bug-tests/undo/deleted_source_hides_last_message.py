#!/usr/bin/env python3
"""A message that only awaits its expunge counts as an email's other message, so emptying a folder loses misfiled mail.

Trigger: a client without MOVE copies unread misfiled mail from Junk to "Old stuff" and marks the source \\Deleted. An undo
repairs the filter, which takes the marked source to INBOX. The user empties "Old stuff", and later expunges INBOX.
The control expunges INBOX first.
Expected: the email returns to INBOX, as it does if both removals precede the undo (rule 6 ignores a source with \\Deleted).
Got: the email is in no folder, and no follow-up notice is sent.
"""

import sys

sys.dont_write_bytecode = True
from misfiled_mail import DELETE_ALL, deliver_misfiled_mail, list_folders
from undo_support import Cluster, run_script

EXPUNGE_SOURCE = ("SELECT INBOX", "CLOSE")


def check(cluster: Cluster, is_control: bool) -> str | None:
    rewind_point, _, session = deliver_misfiled_mail(cluster, 1)
    session.execute_commands('CREATE "Old stuff"', 'COPY 1 "Old stuff"', r"STORE 1 +FLAGS (\Deleted)", "UNSELECT")
    cluster.run_undo(rewind_point, filter="keep;")
    if is_control:
        session.execute_commands(*EXPUNGE_SOURCE)
    session.execute_commands('SELECT "Old stuff"', *DELETE_ALL, *EXPUNGE_SOURCE)
    folders = list_folders(cluster)
    return None if folders == ["INBOX"] else f"the email is in {folders}"


run_script(check, __doc__, 24200)
