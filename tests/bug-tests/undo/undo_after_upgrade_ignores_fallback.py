#!/usr/bin/env python3
"""After the upgrade, an undo still removes an email's only remaining message if release 0.2.0 ran two undos.

Trigger: on 0.2.0, undo u1 files a misfiled email into INBOX and Archive, and u2 has an empty repair. After the upgrade
the user deletes the INBOX copy. u3, of rules version 3, files into INBOX alone.
Expected: the Archive copy stays, as a fallback of rule 2.
Got: u3 removes it, so the email has no message.
Control: no u2.
"""

import sys

sys.dont_write_bytecode = True
from previous_release import upgrade_cluster, use_previous_release
from undo_support import build_email, run_script

ADDRESS = "user@example.com"


def check(cluster, is_control):
    cluster.create_mailboxes(ADDRESS)
    rewind_point = cluster.set_filter('require "fileinto"; fileinto "Junk";')
    cluster.send_email(ADDRESS, build_email("Contract"))
    cluster.run_undo(rewind_point, filter='require "fileinto"; keep; fileinto "Archive";')
    if not is_control:
        cluster.run_undo(rewind_point)
    upgrade_cluster(cluster)
    with cluster.open_session(ADDRESS) as session:
        session.execute_commands("SELECT INBOX", "FETCH 1 (BODY[])", "STORE 1 +FLAGS (\\Deleted)", "EXPUNGE")
    print("before the last undo:", cluster.list_subjects(ADDRESS))
    cluster.run_undo(rewind_point, filter="keep;")
    expected, after = [("Archive", "Contract")], cluster.list_subjects(ADDRESS)
    return None if after == expected else f"expected {expected}, got {after}"


use_previous_release()
run_script(check, __doc__, 24200)
