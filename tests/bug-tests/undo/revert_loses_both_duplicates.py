#!/usr/bin/env python3
"""A revert removes a restored email and leaves its duplicate discarded, so the mailbox has neither.

Trigger: the active filter discards list mail, and then duplicates. It discards the list edition of an email. Undo u1, for
that mailbox, restores it. The direct edition arrives, and is discarded as its duplicate. u1 is reverted.
Expected: the mailbox without u1's repair, which holds the direct edition.
Got: both editions got a 250, and the mailbox has neither. The revert's report lists only the list edition.
Control: no undo and no revert.
"""

import sys

sys.dont_write_bytecode = True
from undo_support import build_email, run_script

ADDRESS = "user@example.com"
ACTIVE_FILTER = 'require "duplicate"; if exists "List-Id" { discard; } elsif duplicate { discard; }'
REPAIRED_FILTER = 'require "duplicate"; if duplicate { discard; }'


def check(cluster, is_control):
    cluster.create_mailboxes(ADDRESS)
    rewind_point = cluster.set_filter(ACTIVE_FILTER)
    cluster.send_email(ADDRESS, build_email("List edition", "shared", ["List-Id: <list.example.org>"]))
    if not is_control:
        undo_id = cluster.run_undo(rewind_point, filter=REPAIRED_FILTER, mailboxes=[ADDRESS])["id"]
    cluster.send_email(ADDRESS, build_email("Direct edition", "shared"))
    if not is_control:
        print("before the revert:", cluster.list_subjects(ADDRESS))
        cluster.run_undo(rewind_point, revert_undos=[undo_id])
    expected, after = [("INBOX", "Direct edition")], cluster.list_subjects(ADDRESS)
    return None if after == expected else f"expected {expected}, got {after}"


run_script(check, __doc__, 24200)
