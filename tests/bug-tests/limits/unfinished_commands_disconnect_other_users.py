#!/usr/bin/env python3
"""One mailbox's unfinished commands make every long command of other users end with BYE (LIM-4, LIM-5).

Trigger: about 30 sessions of one mailbox announce a literal of up to 1 MiB in CREATE, and never send it. All sessions of
a front-end are one owner in the memory budget, so these few bytes take the share of every mailbox.
Expected: "One owner, such as a mailbox, gets at most half of what the others leave", and heavy users are refused first.
Got: another user's UID FETCH of 1,500 UIDs (9 KB) ends with `BYE [UNAVAILABLE]` at every retry, while half of the budget
is free.
Control: the sessions send no command.
"""

import argparse
import sys
import time

sys.dont_write_bytecode = True
from harness import Cluster, run_check

BUSY_ADDRESS = "busy@example.com"
OTHER_ADDRESS = "other@example.com"
LITERAL_SIZES_BYTES = [1_040_000, 260_000, 65_000, 20_000, 10_000, 8_400]
ATTEMPT_COUNT = 5


def check(arguments: argparse.Namespace) -> tuple[bool, str]:
    with Cluster(arguments.base_port, shard_count=1) as cluster:
        cluster.create_mailboxes([BUSY_ADDRESS, OTHER_ADDRESS])
        busy_sessions = []
        for size_bytes in [] if arguments.control else LITERAL_SIZES_BYTES:
            for _ in range(60):
                session = cluster.open_imap(BUSY_ADDRESS)
                session.send_command(f"CREATE {{{size_bytes}}}")
                if not session.reader.readline().startswith(b"+"):
                    session.close()
                    break
                busy_sessions.append(session)
        uid_set = ",".join(str(10_000 + 2 * index) for index in range(1500))
        statuses = []
        for _ in range(ATTEMPT_COUNT):
            session = cluster.open_imap(OTHER_ADDRESS)
            session.require_ok("SELECT INBOX")
            statuses.append(session.run_command(f"UID FETCH {uid_set} FLAGS")[0])
            session.close()
            time.sleep(2)
        failure_count = sum(not status.startswith("OK") for status in statuses)
        return failure_count > 0, (
            f"with {len(busy_sessions)} unfinished commands of one mailbox, {failure_count} of {ATTEMPT_COUNT} commands "
            f"of another user failed; the last got {statuses[-1]!r}"
        )


run_check(check, 28600)
