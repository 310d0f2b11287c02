#!/usr/bin/env python3
"""An undo puts an email twice into Archive, if an unrelated undo ran before the user moved it.

Trigger: a faulty filter files an email into Junk. An undo with an empty repair commits. The user moves the email to
Archive. A second undo repairs with `fileinto :copy "Archive";`.
Expected: one message, in Archive, where the user moved it.
Got: two messages in Archive.
Control: no first undo.
"""

import sys

sys.dont_write_bytecode = True
from undo_support import build_email, run_script

ADDRESS = "user@example.com"


def check(cluster, is_control):
    cluster.create_mailboxes(ADDRESS)
    rewind_point = cluster.set_filter('require "fileinto"; fileinto "Junk";')
    cluster.send_email(ADDRESS, build_email("Contract"))
    if not is_control:
        cluster.run_undo(rewind_point)
    with cluster.open_session(ADDRESS) as session:
        session.execute_commands("SELECT Junk", "MOVE 1 Archive")
    cluster.run_undo(rewind_point, filter='require ["fileinto", "copy"]; fileinto :copy "Archive";')
    expected, after = [("Archive", "Contract")], cluster.list_subjects(ADDRESS)
    return None if after == expected else f"expected {expected}, got {after}"


run_script(check, __doc__, 24200)
