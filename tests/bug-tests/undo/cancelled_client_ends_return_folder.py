#!/usr/bin/env python3
"""A cancelled client's opening of misfiled mail still removes its return folder, so emptying its folder loses it.

Trigger: unread misfiled mail moves from Junk to "Old stuff", and an undo repairs the filter. A second address opens the
message, and an undo cancels that address's writes. The user empties "Old stuff". In the control that address only adds a flag.
Expected: the email returns to INBOX, as if the cancelled write had not happened.
Got: the email is in no folder, and no follow-up notice lists it.
"""

import sys

sys.dont_write_bytecode = True
from misfiled_mail import ADDRESS, DELETE_ALL, deliver_misfiled_mail, list_folders
from undo_support import Cluster, run_script

CLIENT_ADDRESS = "127.0.0.9"


def check(cluster: Cluster, is_control: bool) -> str | None:
    rewind_point, _, session = deliver_misfiled_mail(cluster, 1)
    session.execute_commands('CREATE "Old stuff"', 'MOVE 1 "Old stuff"')
    cluster.run_undo(rewind_point, filter="keep;")
    snapshot = cluster.create_snapshot()
    with cluster.open_session(ADDRESS, CLIENT_ADDRESS) as other:
        other.execute_commands('SELECT "Old stuff"', r"STORE 1 +FLAGS (\Seen)" if is_control else "FETCH 1 BODY[]")
    cluster.run_undo(snapshot, cancel_clients=[CLIENT_ADDRESS])
    session.execute_commands('SELECT "Old stuff"', *DELETE_ALL)
    folders = list_folders(cluster)
    return None if folders == ["INBOX"] else f"the email is in {folders}"


run_script(check, __doc__, 24200)
