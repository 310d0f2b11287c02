#!/usr/bin/env python3
"""`filter test` reports that the active script would keep a duplicate that it discarded, if its range begins before a cutover.

Trigger: an undo restores a list edition, and so tracks its id. The direct edition arrives after the cutover, and is
discarded as its duplicate. `filter test` runs the active script from a snapshot after the list edition. An unrelated
email arrived between that snapshot and the cutover. In the control it arrives after the cutover.
Expected: no changed verdict, as live and as in an undo with that script from that snapshot.
Got: one delivery changes from discard to INBOX.
"""

import sys

sys.dont_write_bytecode = True
from undo_support import build_email, run_script

ADDRESS = "tested@example.com"
REPAIRED_FILTER = 'require "duplicate"; if duplicate { discard; }'


def check(cluster, is_control):
    cluster.create_mailboxes(ADDRESS)
    rewind_point = cluster.set_filter('if exists "List-Id" { discard; }')
    cluster.send_email(ADDRESS, build_email("List edition", "shared", ["List-Id: <list.example.org>"]))
    snapshot = cluster.create_snapshot()
    if not is_control:
        cluster.send_email(ADDRESS, build_email("Unrelated"))
    cluster.run_undo(rewind_point, filter=REPAIRED_FILTER)
    if is_control:
        cluster.send_email(ADDRESS, build_email("Unrelated"))
    cluster.send_email(ADDRESS, build_email("Direct edition", "shared"))
    verdicts = cluster.call_api("POST", "/filters/test", {"source": REPAIRED_FILTER, "since": snapshot})["verdict_changes"]
    before = cluster.list_subjects(ADDRESS)
    cluster.run_undo(snapshot, filter=REPAIRED_FILTER)
    print(f"before an undo with the tested script: {before}; after it: {cluster.list_subjects(ADDRESS)}")
    changes = [verdict for verdict in verdicts if verdict["old_folder"] != verdict["new_folder"]]
    return f"filter test reports {changes}" if changes else None


run_script(check, __doc__, 24200)
