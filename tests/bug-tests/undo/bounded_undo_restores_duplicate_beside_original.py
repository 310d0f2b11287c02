#!/usr/bin/env python3
"""An undo with --until restores a duplicate that arrived after its range, although the original is still in the mailbox.

Trigger: undo u1 restores a list edition with a `duplicate` filter, which becomes active. The direct edition arrives, and
is discarded as its duplicate. u2 runs `keep;` up to a snapshot before the direct edition, and changes no verdict there.
Expected: no change, because no delivery in the range changes (UND-3). Got: INBOX has both editions.
Control: the `duplicate` filter is active from the start, so that the list edition needs no u1.
"""

import sys

sys.dont_write_bytecode = True
from undo_support import build_email, run_script

ADDRESS = "bounded@example.com"
DUPLICATE_FILTER = 'require "duplicate"; if duplicate { discard; }'


def check(cluster, is_control):
    cluster.create_mailboxes(ADDRESS)
    rewind_point = cluster.set_filter(DUPLICATE_FILTER if is_control else "discard;")
    cluster.send_email(ADDRESS, build_email("List edition", "shared"))
    if not is_control:
        cluster.run_undo(rewind_point, filter=DUPLICATE_FILTER)
    snapshot = cluster.create_snapshot()
    cluster.send_email(ADDRESS, build_email("Direct edition", "shared"))
    expected = cluster.list_subjects(ADDRESS)
    cluster.run_undo(rewind_point, filter="keep;", until=snapshot)
    after = cluster.list_subjects(ADDRESS)
    return None if after == expected else f"expected {expected}, got {after}"


run_script(check, __doc__, 24200)
