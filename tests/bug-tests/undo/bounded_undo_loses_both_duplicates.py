#!/usr/bin/env python3
"""An undo with --until discards an email, and its duplicate after the range stays discarded. The control has no --until.

Expected: the duplicate is in INBOX. Got: the mailbox has neither email; the notice lists only the removal of the first.
"""

import sys

sys.dont_write_bytecode = True
from undo_support import run_script

ADDRESS = "user@example.com"
FAULTY_FILTER = 'require "duplicate"; if duplicate { discard; }'
REPAIRED_FILTER = 'require "duplicate"; if header :is "Subject" "Spam" { discard; } elsif duplicate { discard; }'


def send_email(cluster, subject):
    cluster.send_email(ADDRESS, f"Message-ID: <1@example.org>\r\nSubject: {subject}\r\n\r\nText\r\n".encode())


def check(cluster, is_control):
    cluster.create_mailboxes(ADDRESS)
    rewind_point = cluster.set_filter(FAULTY_FILTER)
    send_email(cluster, "Spam")
    cluster.run_cli("snapshot", "create", "between")
    send_email(cluster, "Good")
    cluster.run_undo(rewind_point, filter=REPAIRED_FILTER, **({} if is_control else {"until": "snapshot:between"}))
    subjects = cluster.list_subjects(ADDRESS)
    return None if subjects == [("INBOX", "Good")] else f"the mailbox has {subjects}"


run_script(check, __doc__, 24200)
