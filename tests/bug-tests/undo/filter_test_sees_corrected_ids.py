#!/usr/bin/env python3
"""After an undo whose filter has a duplicate test, `filter test` takes each repaired email for its own duplicate.

Trigger: six mailboxes get three emails each, all with distinct Message-IDs. An undo repairs them with
`if duplicate { discard; }`. `filter test` then runs the same script over the same deliveries.
Expected: INBOX for all 18, as before the undo.
Got: discard for every email of each mailbox whose first delivery does not directly follow the rewind point.
Control: the undo's filter is `keep;`.
"""

import sys

sys.dont_write_bytecode = True
from undo_support import build_email, run_script

ADDRESSES = [f"user{index}@example.com" for index in range(6)]
TESTED_FILTER = 'require "duplicate"; if duplicate { discard; }'


def check(cluster, is_control):
    cluster.create_mailboxes(*ADDRESSES)
    rewind_point = cluster.set_filter('require "fileinto"; fileinto "Junk";')
    for address in ADDRESSES:
        for index in range(3):
            cluster.send_email(address, build_email(f"Email {index}"))
    request = {"source": TESTED_FILTER, "since": rewind_point}
    expected = cluster.call_api("POST", "/filters/test", request)["verdict_changes"]
    cluster.run_undo(rewind_point, filter="keep;" if is_control else TESTED_FILTER)
    after = cluster.call_api("POST", "/filters/test", request)["verdict_changes"]
    return None if after == expected else f"expected {expected}, got {after}"


run_script(check, __doc__, 24200)
