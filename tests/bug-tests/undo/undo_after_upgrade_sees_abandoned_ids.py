#!/usr/bin/env python3
"""After the upgrade, an undo with the unchanged filter removes the email that an undo of release 0.2.0 restored.

Trigger: on 0.2.0, a spam email and then a good one have the same Message-ID, and the filter discards the second as a
duplicate. Undo u1 adds a spam rule, which removes the spam and restores the good email. The cluster is upgraded. Undo
u2, of rules version 3, runs u1's script from a snapshot between the two deliveries.
Expected: u2 changes nothing, because that script is in force already.
Got: its duplicate test finds the id that the spam tracked on the abandoned timeline, and the mailbox has neither email.
Control: the upgrade precedes u1.
"""

import sys

sys.dont_write_bytecode = True
from previous_release import upgrade_cluster, use_previous_release
from undo_support import build_email, run_script

ADDRESS = "user@example.com"
FAULTY_FILTER = 'require "duplicate"; if duplicate { discard; }'
REPAIRED_FILTER = 'require "duplicate"; if header :is "Subject" "Spam" { discard; } elsif duplicate { discard; }'


def check(cluster, is_control):
    cluster.create_mailboxes(ADDRESS)
    rewind_point = cluster.set_filter(FAULTY_FILTER)
    cluster.send_email(ADDRESS, build_email("Spam", "shared"))
    middle_point = cluster.create_snapshot()
    cluster.send_email(ADDRESS, build_email("Good", "shared"))
    if is_control:
        upgrade_cluster(cluster)
    cluster.run_undo(rewind_point, filter=REPAIRED_FILTER)
    if not is_control:
        upgrade_cluster(cluster)
    expected = cluster.list_subjects(ADDRESS)
    print("after u1:", expected)
    cluster.run_undo(middle_point, filter=REPAIRED_FILTER)
    after = cluster.list_subjects(ADDRESS)
    return None if after == expected else f"expected {expected}, got {after}"


use_previous_release()
run_script(check, __doc__, 24200)
