#!/usr/bin/env python3
"""Cancelling an intruder's folder deletion does not restore the mail that `mailboxexists` discarded because of it.

Trigger: the filter files mail into Work if that folder exists, and otherwise discards it. An intruder deletes Work, an
email gets its 250, and an undo cancels the intruder's writes. The control also passes the unchanged filter to the undo.
Expected: the email is in Work, because in an undo `mailboxexists` sees the repaired timeline (docs/guide/filters.md).
Got: Work is restored and empty. Rule 1 of docs/design/undo-rules.md keeps the recorded verdict, so the documents disagree.
"""

from race_support import build_email, run_script

FILTER = 'require ["fileinto", "mailbox"]; if mailboxexists "Work" { fileinto "Work"; } else { discard; }'
INTRUDER_ADDRESS = "127.0.0.9"


def check_undo(cluster, is_control):
    address = cluster.create_mailbox()
    with cluster.open_session(address) as session:
        session.execute_command("CREATE Work")
    cluster.set_filter(FILTER)
    rewind_point = cluster.create_snapshot()
    with cluster.open_session(address, source_address=INTRUDER_ADDRESS) as session:
        session.execute_command("DELETE Work")
    cluster.send_email(address, build_email("report"))
    cluster.run_undo(rewind_point, cancel_clients=[INTRUDER_ADDRESS], **({"filter": FILTER} if is_control else {}))
    messages = cluster.list_subjects(address)
    return None if messages == [("Work", "report")] else f"expected the email in Work, got the messages {messages}"


if __name__ == "__main__":
    run_script(check_undo, __doc__, 24400)
