#!/usr/bin/env python3
"""INTERNALDATE loses the time zone of its APPEND, so SEARCH finds the message under another day.

Trigger: APPEND with "01-Jan-2020 23:30:00 -0800", then SEARCH ON 1-Jan-2020. The control appends with +0000.
Expected: the message matches, as dates compare without time and zone (RFC 9051 6.4.4). Got: no match.
"""

import sys

sys.dont_write_bytecode = True
from harness import Cluster, build_email, run_script

ADDRESS = "user@example.com"


def check_behaviour(cluster: Cluster, control: bool) -> str | None:
    cluster.create_mailboxes(ADDRESS)
    session = cluster.open_session(ADDRESS)
    email = build_email("late")
    zone = b"+0000" if control else b"-0800"
    session.require_ok(b'APPEND INBOX "01-Jan-2020 23:30:00 %s" {%d+}\r\n%s' % (zone, len(email), email))
    session.require_ok("EXAMINE INBOX")
    return None if session.require_ok("SEARCH ON 1-Jan-2020").find_all(rb"SEARCH 1") else "SEARCH ON 1-Jan-2020 finds nothing"


run_script(check_behaviour, 25200)
