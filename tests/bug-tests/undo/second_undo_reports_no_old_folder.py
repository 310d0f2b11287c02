#!/usr/bin/env python3
"""A second undo reports a flagged email that the first one restored. In the control it was never discarded.

Expected: the old folder is INBOX. Got: none.
"""

import sys

sys.dont_write_bytecode = True
from undo_support import build_email, run_script


def check(cluster, is_control):
    address = "user@example.com"
    cluster.create_mailboxes(address)
    rewind_point = cluster.set_filter("keep;" if is_control else "discard;")
    cluster.send_email(address, build_email("Invoice"))
    cluster.run_undo(rewind_point, filter="keep; stop;", mailboxes=[address], override_later_filters=True)
    with cluster.open_session(address) as session:
        session.execute_commands("SELECT INBOX", r"STORE 1 +FLAGS (\Flagged)")
    cluster.run_undo(rewind_point, filter='require "fileinto"; fileinto "Trash";', mailboxes=[address])
    old_folders = [entry["old_folder"] for entry in cluster.call_api("GET", "/undo/report", mailbox=address)["unchanged"]]
    return None if old_folders == ["INBOX"] else f"the report shows the old folders {old_folders}"


run_script(check, __doc__, 24200)
