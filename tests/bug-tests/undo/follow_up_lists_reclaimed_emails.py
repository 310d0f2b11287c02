#!/usr/bin/env python3
"""A follow-up notice repeats the records of reclaimed emails, with an empty subject and sender and the date 1970-01-01.

Trigger: with `--retention 10s`, a user deletes a misfiled message from "Old stuff" every 7 s after the undo. Each returns to
INBOX, where the user deletes it again. The control leaves them in INBOX.
Expected: each record names its email. Got: the notice says that an email without a subject was restored to INBOX.
"""

import sys
import time
from typing import Any

sys.dont_write_bytecode = True
import undo_support
from misfiled_mail import ADDRESS, deliver_misfiled_mail

EMAIL_COUNT = 4


class ShortRetentionCluster(undo_support.Cluster):
    def run_cli(self, *arguments: Any, check: bool = True) -> Any:
        options = ("--retention", "10s") if arguments[:2] == ("cluster", "up") else ()
        return super().run_cli(*arguments, *options, check=check)


def check(cluster: undo_support.Cluster, is_control: bool) -> str | None:
    rewind_point, _, session = deliver_misfiled_mail(cluster, EMAIL_COUNT)
    session.execute_commands('CREATE "Old stuff"', 'MOVE 1:* "Old stuff"')
    cluster.run_undo(rewind_point, filter="keep;")
    for index in range(EMAIL_COUNT):
        time.sleep(7 if index else 0)
        session.execute_commands('SELECT "Old stuff"', r"STORE 1 +FLAGS (\Deleted)", "EXPUNGE", "SELECT INBOX")
        if not is_control:
            session.execute_commands("SEARCH RETURN (SAVE) UNKEYWORD $UndoNotice", r"STORE $ +FLAGS (\Deleted)", "EXPUNGE")
    records = [record for notice in cluster.list_notices(ADDRESS) for record in notice["changes"] if not record["subject"]]
    return f"{len(records)} records have no subject, such as {records[0]}" if records else None


setattr(undo_support, "Cluster", ShortRetentionCluster)
undo_support.run_script(check, __doc__, 24200)
