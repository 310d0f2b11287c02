#!/usr/bin/env python3
"""A message stays in a group of an abandoned timeline, and stands in for one that has a pending return (model-3).

Trigger: a client copies unread misfiled mail to Drafts. The owner moves that copy to Archive and the original to Work. One undo repairs
the filter, and a second cancels the client. The owner empties Work and Archive. The control runs the two undos in the other order.
Expected: the email returns to INBOX.
Got: the email is in no folder, and no notice says so.
"""

import sys

sys.dont_write_bytecode = True
from misfiled_mail import ADDRESS, DELETE_ALL, deliver_misfiled_mail, list_folders
from undo_support import Cluster, run_script


def check(cluster: Cluster, is_control: bool) -> str | None:
    rewind_point, _, session = deliver_misfiled_mail(cluster, 1)
    with cluster.open_session(ADDRESS, "127.0.0.2") as cancelled_session:
        cancelled_session.execute_commands("SELECT Junk", "UID COPY 1 Drafts")
    session.execute_commands("MOVE 1 Work", "SELECT Drafts", "MOVE 1 Archive")
    repairs = [{"filter": "keep;"}, {"cancel_clients": ["127.0.0.2"]}]
    for repair in reversed(repairs) if is_control else repairs:
        cluster.run_undo(rewind_point, **repair)
    session.execute_commands("SELECT Work", *DELETE_ALL, "SELECT Archive", *DELETE_ALL)
    folders = list_folders(cluster)
    return None if folders == ["INBOX"] else f"the email is in {folders}, with {len(cluster.list_notices(ADDRESS))} notices"


run_script(check, __doc__, 24200)
