#!/usr/bin/env python3
"""An undo that awaits its commit blocks the repair of one mailbox.

Trigger: a cluster-wide filter repair is open, and a client's deletion in one mailbox is cancelled. Both commit orders are tried.
Expected: both repairs apply, both verify, and a revert of the cancellation keeps the filter repair.
Got: the second undo is refused.
Control: the filter repair is committed before the other undo opens.
"""

import sys
import time

sys.dont_write_bytecode = True
from undo_support import ApiError, build_email, run_script


def run_action(cluster, action, body=None, **parameters):
    """Returns the undo's status after the step that `action` starts."""
    status = cluster.call_api("POST", f"/undo/{action}", body, **parameters)
    deadline = time.monotonic() + 120
    while status["running"] and time.monotonic() < deadline:
        status = cluster.call_api("GET", "/undo", id=status["id"], wait_ms=5000)
    if status["running"] or status["error"]:
        raise RuntimeError(f"unexpected status after {action}: {status}")
    return status


def check_order(cluster, address, is_latest_first, is_control):
    cluster.create_mailboxes(address)
    start = cluster.create_snapshot()
    cluster.send_email(address, build_email("Deleted"))
    with cluster.open_session(address) as session:
        session.execute_commands("SELECT INBOX", r"STORE 1 +FLAGS (\Deleted)", "EXPUNGE")
    fault = cluster.set_filter("discard;")
    cluster.send_email(address, build_email("Discarded"))
    filter_repair = {"to": fault, "filter": "keep;", "commit": False}
    filter_id = run_action(cluster, "run", filter_repair)["id"]
    try:
        run_action(cluster, "run", {**filter_repair, "mailboxes": [address]})
        return "two open undos give verdicts to the same deliveries"
    except ApiError as error:
        if error.status != 409 or filter_id not in str(error):
            raise
    if is_control:
        run_action(cluster, "commit", id=filter_id)
    cancellation = {"to": start, "mailboxes": [address], "cancel_clients": ["127.0.0.1"], "commit": False}
    try:
        cancellation_id = run_action(cluster, "run", cancellation)["id"]
    except ApiError as error:
        return f"the second undo is refused: {error}"
    undo_ids = [cancellation_id, filter_id] if is_latest_first else [filter_id, cancellation_id]
    for undo_id in undo_ids:
        run_action(cluster, "commit", id=undo_id)
    if (subjects := cluster.list_subjects(address)) != [("INBOX", "Deleted"), ("INBOX", "Discarded")]:
        return f"the commits of {undo_ids} leave {subjects}"
    for undo_id in undo_ids:
        if run_action(cluster, "verify", id=undo_id)["verification"]["state"] != "passed":
            return f"the verification of {undo_id} fails"
    run_action(cluster, "run", {"to": start, "revert_undos": [cancellation_id]})
    subjects = cluster.list_subjects(address)
    return None if subjects == [("INBOX", "Discarded")] else f"the revert of {cancellation_id} leaves {subjects}"


def check(cluster, is_control):
    return (check_order(cluster, "latest-first@example.com", True, is_control)
            or check_order(cluster, "oldest-first@example.com", False, is_control))


run_script(check, __doc__, 24200)
