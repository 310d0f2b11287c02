#!/usr/bin/env python3
"""A live write and a replay still give an email different families, so `undo verify` fails after faultless undos (UND-8).

Trigger: an email is misfiled into Junk, the user has a related upload in Sent, and a repair moves the email to INBOX. A client then
moves it to Trash by its old UID. A later, empty undo is verified.
  anonymous: the upload has equal bytes, and the email has no Message-ID. In the control it has one.
  chain:     the upload is the last of 20 edits, each made from the one before. In the control there are 10.
Expected: the verification passes. Got: it lists the mailbox, because the email returned to INBOX live, and stays in Trash in replay.
"""

import argparse
import sys

sys.dont_write_bytecode = True
from local_cluster import build_email, parse_fetch, run_reproduction
from rules_support import Mailbox, create_cluster, create_snapshot, list_differences


def reproduce_bug(options: argparse.Namespace) -> str | None:
    with create_cluster(options.base_port) as cluster:
        mailbox = Mailbox(cluster)
        point = create_snapshot(cluster)
        cluster.set_filter('require "fileinto"; fileinto "Junk";')
        is_anonymous = options.scenario == "anonymous" and not options.control
        outcome, reply = cluster.open_smtp().send_email([mailbox.address], build_email("alert", identity="received" if is_anonymous else "message-id"))[0]
        if outcome != "ok":
            raise RuntimeError(f"the delivery got {reply}")
        session = cluster.open_imap(mailbox.address)
        session.require_ok("SELECT Junk")
        content = parse_fetch(session.require_ok("FETCH 1 BODY.PEEK[]").lines[0])["content"]
        if options.scenario == "anonymous":
            session.require_ok("APPEND Sent", content)
        else:
            # An Append has a source only while one message has its Message-ID, so a restore returns the original afterwards.
            for index in range(10 if options.control else 20):
                session.require_ok("APPEND Sent", content + b"edit %d\r\n" % index)
                for command in ("STORE 1 +FLAGS (\\Deleted)", "EXPUNGE", "SELECT Sent", "FETCH 1 BODY.PEEK[]"):
                    session.require_ok(command)
            mailbox.restore_mail(folder="Junk")
        session.require_ok("SELECT Junk")
        uid = session.list_messages("Junk")[0]["uid"]
        mailbox.commit_undo(point, filter="keep;")
        print(mailbox.list_emails())
        mailbox.run_commands("SELECT Junk", f"UID MOVE {uid} Trash")
        emails = mailbox.list_emails()
        differences = list_differences(cluster, mailbox.commit_undo(point))
        return f"the mailbox holds {emails}, and the verification lists {differences}" if differences else None


if __name__ == "__main__":
    run_reproduction(__doc__, reproduce_bug, ("anonymous", "chain"))
