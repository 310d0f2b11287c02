#!/usr/bin/env python3
r"""A body that no client received counts as shown if its message moves away during the FETCH.

Trigger: one session fetches every body in Junk while another moves the message to Work. The user later adds \Seen,
waits 2.2 s and deletes it. Only emails whose body the FETCH did not return are checked. The control fetches nothing.
Expected: the undo restores each of them. Got: some stay deleted, with no notice.
"""

import sys
import time
from concurrent.futures import ThreadPoolExecutor

sys.dont_write_bytecode = True
from misfiled_mail import ADDRESS, DELETE_ALL, deliver_misfiled_mail
from undo_support import build_email, run_script


def fetch_bodies(session, item):
    """Returns the literals of the responses."""
    return [literal for _, literals in session.execute_command(f"UID FETCH 1:* ({item})") for literal in literals]


def check(cluster, is_control):
    rewind_point, folder, mover = deliver_misfiled_mail(cluster, 0)
    reader = cluster.open_session(ADDRESS)
    unsent_subjects = []
    with ThreadPoolExecutor(1) as executor:
        for uid in range(1, 201):
            cluster.send_email(ADDRESS, build_email(f"Invoice {uid}"))
            reader.execute_command(f"EXAMINE {folder}")
            mover.execute_command("NOOP")
            fetch = executor.submit(fetch_bodies, reader, "FLAGS" if is_control else "BODY.PEEK[]")
            time.sleep(uid % 10 / 10_000)
            mover.execute_command(f"UID MOVE {uid} Work")
            if not fetch.result():
                unsent_subjects.append(f"Invoice {uid}")
    if not unsent_subjects:
        raise RuntimeError("no MOVE overtook its FETCH")
    mover.execute_command("SELECT Work")
    for uid in range(1, 201):
        mover.execute_command(rf"UID STORE {uid} +FLAGS (\Seen)")
    time.sleep(2.2)
    mover.execute_commands(*DELETE_ALL)
    cluster.run_undo(rewind_point, filter="keep;")
    lost_subjects = set(unsent_subjects) - {subject for _, subject in cluster.list_subjects(ADDRESS)}
    return f"{len(lost_subjects)} of {len(unsent_subjects)} emails whose body was never sent stay deleted" if lost_subjects else None


run_script(check, __doc__, 24200)
