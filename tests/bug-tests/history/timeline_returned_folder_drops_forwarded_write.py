#!/usr/bin/env python3
"""A folder that returns with its UIDVALIDITY does not forward the UIDs that a cutover has retired (timeline-3; P1, RUL-10).

Trigger: a filter files an email into Bills with `:create`, and a client caches its UID. A repair moves the email to INBOX
         and removes Bills. A revert brings both back. The client finds its UIDVALIDITY, and sends a queued
  store: UID STORE +FLAGS (\\Flagged);
  move:  UID MOVE to Archive.
Control: Bills exists before the rewind point, so no cutover removes it.
Expected: the write is forwarded, or refused, or the UIDVALIDITY is new.
Got: OK without any effect or follow-up notice.
"""

import argparse
import contextlib
import re
import sys
import time

sys.dont_write_bytecode = True
from local_cluster import ImapConnection, run_reproduction
from rules_support import Mailbox, create_cluster, create_snapshot

FOLLOW_UP_TIMEOUT_SECONDS = 5


def select_bills(session: ImapConnection) -> int:
    """Returns the UIDVALIDITY."""
    return int(re.search(rb"UIDVALIDITY (\d+)", b"".join(session.require_ok("SELECT Bills").lines))[1])


def reproduce_bug(options: argparse.Namespace) -> str | None:
    with create_cluster(options.base_port) as cluster:
        mailbox = Mailbox(cluster)
        if options.control:
            mailbox.run_commands("CREATE Bills")
        cluster.set_filter('require ["fileinto", "mailbox"]; fileinto :create "Bills";')
        point = create_snapshot(cluster)
        mailbox.deliver_email("invoice")
        with contextlib.closing(cluster.open_imap(mailbox.address)) as session:
            uid_validity = select_bills(session)
            uid = session.list_messages("Bills")[0]["uid"]
        undo_id = mailbox.commit_undo(point, filter="keep;")
        mailbox.commit_undo(point, revert_undos=[undo_id])
        with contextlib.closing(cluster.open_imap(mailbox.address)) as session:
            if select_bills(session) != uid_validity:
                return None
            is_move = options.scenario == "move"
            command = f"UID MOVE {uid} Archive" if is_move else f"UID STORE {uid} +FLAGS (\\Flagged)"
            reply = session.execute(command)
            if reply.outcome != "ok":
                return None
            messages = session.list_messages("Archive" if is_move else "Bills")
            if any(is_move or "\\Flagged" in message["flags"] for message in messages):
                return None
            time.sleep(FOLLOW_UP_TIMEOUT_SECONDS)
            notice_count = len(session.list_messages("INBOX"))
        if notice_count > 2:
            return None
        return f"{command} got {reply.text!r} under UIDVALIDITY {uid_validity}, and had no effect: {mailbox.list_emails()}"


if __name__ == "__main__":
    run_reproduction(__doc__, reproduce_bug, ("store", "move"))
