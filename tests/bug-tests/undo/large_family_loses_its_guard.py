#!/usr/bin/env python3
"""A misfiled email with over 16,384 messages does not return when they are deleted unopened (guard-1).

Trigger: the user moves misfiled mail to Work. After the repair, a client copies it there until it has 16,385 messages, and
empties Work. The control stops at 16,384.
Expected: one message returns to INBOX.
Got: the last COPY succeeds and drops the guard, so no message returns.
"""

import contextlib
import sys

sys.dont_write_bytecode = True
from misfiled_mail import DELETE_ALL, deliver_misfiled_mail, list_folders
from undo_support import Cluster, ImapError, run_script

DOUBLING_COUNT = 14


def check(cluster: Cluster, is_control: bool) -> str | None:
    rewind_point, _, session = deliver_misfiled_mail(cluster, 1)
    with session:
        session.execute_commands("MOVE 1 Work", "SELECT Work")
        cluster.run_undo(rewind_point, filter="keep;")
        for _ in range(DOUBLING_COUNT):
            session.execute_commands("COPY 1:* Work", "NOOP")
        if not is_control:
            # The family has reached its limit, so the server may refuse this COPY.
            with contextlib.suppress(ImapError):
                session.execute_command("COPY 1 Work")
        session.execute_commands(*DELETE_ALL)
    folders = list_folders(cluster)
    return None if folders == ["INBOX"] else f"the email is in {folders}, expected ['INBOX']"


run_script(check, __doc__, 24200)
