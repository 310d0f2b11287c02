#!/usr/bin/env python3
"""A second undo removes an email's only remaining message, after its user deleted the other copy.

Trigger: a faulty filter files an email into Junk. Undo u1 files it into INBOX and Archive. The user deletes the INBOX copy.
Undo u2 files into INBOX alone. A second mailbox has the same history, but its u2 is a revert of u1.
Expected: "deleting one copy keeps the other", as in example 24 of docs/design/undo-rules.md: the Archive copy stays.
Got: u2 removes the Archive copy, so the email has no message.
Control: the live filter makes the two copies, and u1 is left out.
"""

import sys

sys.dont_write_bytecode = True
from undo_support import build_email, run_script

FAULTY_FILTER = 'require "fileinto"; fileinto "Junk";'
TWO_COPY_FILTER = 'require "fileinto"; keep; fileinto "Archive";'


def check_mailbox(cluster, address, is_revert, is_control):
    """Returns whether the email still has a message."""
    cluster.create_mailboxes(address)
    rewind_point = cluster.set_filter(TWO_COPY_FILTER if is_control else FAULTY_FILTER)
    cluster.send_email(address, build_email("Contract"))
    if not is_control:
        first_undo_id = cluster.run_undo(rewind_point, mailboxes=[address], filter=TWO_COPY_FILTER)["id"]
    with cluster.open_session(address) as session:
        session.execute_commands("SELECT INBOX", "FETCH 1 (BODY[])", "STORE 1 +FLAGS (\\Deleted)", "EXPUNGE")
    subjects_before = cluster.list_subjects(address)
    if subjects_before != [("Archive", "Contract")]:
        raise RuntimeError(f"unexpected messages before the last undo: {subjects_before}")
    if is_revert and not is_control:
        repair = {"revert_undos": [first_undo_id]}
    else:
        repair = {"filter": FAULTY_FILTER if is_revert else "keep;"}
    cluster.run_undo(rewind_point, mailboxes=[address], **repair)
    subjects_after = cluster.list_subjects(address)
    changes = [(change["change"], change["reason"], change["compensation"]) for change in cluster.call_api(
        "GET", "/undo/report", mailbox=address)["changes"]]
    print(f"{address}: before {subjects_before}, after {subjects_after}, changes {changes}")
    return bool(subjects_after)


def check(cluster, is_control):
    failed_cases = [case for case in ("filter", "revert")
                    if not check_mailbox(cluster, f"{case}@example.com", case == "revert", is_control)]
    return f"the email has no message after the second undo, in the cases {failed_cases}" if failed_cases else None


run_script(check, __doc__, 24200)
