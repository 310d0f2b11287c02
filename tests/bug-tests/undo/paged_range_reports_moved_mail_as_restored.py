#!/usr/bin/env python3
"""A follow-up notice lists messages as not forwarded that another page of the same write reached (proof-2; RUL-14).

Trigger: Junk has 500 misfiled emails and 10 others. An undo and its revert give the 500 new UIDs. A session that has seen
those changes moves the range of all UIDs to Work. The control has 490 misfiled emails, so the MOVE has one page.
Expected: no follow-up notice, because every message is in Work.
Got: a notice says that 10 of them are restored in Junk, which is empty.
"""

import sys

sys.dont_write_bytecode = True
from misfiled_mail import ADDRESS, deliver_misfiled_mail, list_folders
from undo_support import Cluster, build_email, run_script

OTHER_EMAIL_COUNT = 10


def check(cluster: Cluster, is_control: bool) -> str | None:
    email_count = 490 if is_control else 500
    rewind_point, _, session = deliver_misfiled_mail(cluster, email_count)
    for index in range(OTHER_EMAIL_COUNT):
        session.execute_command("APPEND Junk", build_email(f"Spam {index}"))
    undo_id = cluster.run_undo(rewind_point, filter="keep;")["id"]
    cluster.run_undo(rewind_point, revert_undos=[undo_id])
    session.execute_commands("NOOP", f"UID MOVE 1:{2 * email_count + OTHER_EMAIL_COUNT} Work")
    if list_folders(cluster) != ["Work"] * (email_count + OTHER_EMAIL_COUNT):
        raise RuntimeError("the MOVE has not reached every message")
    records = [record for notice in cluster.list_notices(ADDRESS)[2:] for record in notice["changes"]]
    return f"all mail is in Work, but a follow-up notice has {len(records)} records such as {records[0]}" if records else None


run_script(check, __doc__, 24200)
