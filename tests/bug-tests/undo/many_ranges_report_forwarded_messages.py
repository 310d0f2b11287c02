#!/usr/bin/env python3
r"""A STORE with over 1,000 UID ranges is forwarded in full, but the follow-up notice lists its messages as `not-forwarded`.

Trigger: an undo moves 4,500 listed messages from INBOX to Work. A new session then sends an offline queue's
`UID STORE 1:2,4:5,... +FLAGS (\Flagged)` with 1,500 ranges. The control sends the same ranges in commands of 500 each.
Expected: 3,000 flagged messages, and no `not-forwarded` record (docs/design/undo-rules.md, "Clients that are behind").
Got: the notice lists 1,000 messages that the write did reach.
"""

import smtplib
import sys
import time
from concurrent.futures import ThreadPoolExecutor

sys.dont_write_bytecode = True
from undo_support import HOST, build_email, run_script

ADDRESS = "ranges@example.com"
RANGE_COUNT = 1500
SENDER_COUNT = 30
NOTICE_TIMEOUT_SECONDS = 4


def send_emails(port, count):
    with smtplib.SMTP(HOST, port, "client.example.org", 60) as client:
        for _ in range(count):
            client.sendmail("sender@example.org", [ADDRESS], build_email("Project"))


def check(cluster, is_control):
    cluster.create_mailboxes(ADDRESS)
    rewind_point = cluster.create_snapshot()
    with ThreadPoolExecutor(SENDER_COUNT) as executor:
        list(executor.map(send_emails, [cluster.smtp_port] * SENDER_COUNT, [3 * RANGE_COUNT // SENDER_COUNT] * SENDER_COUNT))
    with cluster.open_session(ADDRESS) as session:
        session.execute_commands("SELECT INBOX", "UID FETCH 1:* (FLAGS)")
    cluster.run_undo(rewind_point, filter='require ["fileinto", "mailbox"]; fileinto :create "Work";', mailboxes=[ADDRESS])
    ranges = [f"{3 * index + 1}:{3 * index + 2}" for index in range(RANGE_COUNT)]
    batch_size = 500 if is_control else RANGE_COUNT
    with cluster.open_session(ADDRESS) as session:
        session.execute_command("SELECT INBOX")
        for start in range(0, RANGE_COUNT, batch_size):
            session.execute_command(rf"UID STORE {','.join(ranges[start:start + batch_size])} +FLAGS.SILENT (\Flagged)")
        session.execute_command("EXAMINE Work")
        flagged_count = len(session.execute_command("SEARCH FLAGGED")[0][0].split()) - 2
    time.sleep(NOTICE_TIMEOUT_SECONDS)
    record_count = sum(change["reason"] == "not-forwarded" for notice in cluster.list_notices(ADDRESS) for change in notice["changes"])
    summary = f"{flagged_count} of {2 * RANGE_COUNT} messages are flagged, and {record_count} are listed as not-forwarded"
    print(summary)
    return None if (flagged_count, record_count) == (2 * RANGE_COUNT, 0) else summary


run_script(check, __doc__, 24200)
