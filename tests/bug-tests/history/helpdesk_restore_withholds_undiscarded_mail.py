#!/usr/bin/env python3
"""`mailbox restore` omits deleted mail that no repair in force discards (helpdesk-1, RST-1).

Trigger: the user deletes an email that no mail program has shown. An undo then discards its first delivery.
  alias:  the same bytes had also arrived for the mailbox's own address, and the repair discards only mail to an alias.
  repeat: the recorded filter had discarded the first delivery, so the user got the sender's repeat. An undo discards that,
          and a second undo from the same point keeps it.
  folder: the repair discards mail only if a folder is missing, and a second undo cancels that folder's deletion.
Control: the user deletes the email after the undos, which also shows that the repaired timeline has it in INBOX.
Expected: the restore returns the email to INBOX.
Got: it returns nothing.
"""

import argparse
import sys

sys.dont_write_bytecode = True
from local_cluster import LocalCluster, build_email, run_reproduction
from rules_support import Mailbox, create_cluster, create_snapshot

ALIAS = "sales@example.com"


def deliver_invoice(cluster: LocalCluster, recipient: str) -> None:
    outcome, reply = cluster.open_smtp().send_email([recipient], build_email("invoice", identity="received"))[0]
    if outcome != "ok":
        raise RuntimeError(f"the delivery to {recipient} got {reply}")


def empty_inbox(mailbox: Mailbox) -> None:
    mailbox.run_commands("SELECT INBOX", "STORE 1:* +FLAGS.SILENT (\\Deleted)", "EXPUNGE")


def reproduce_bug(options: argparse.Namespace) -> str | None:
    with create_cluster(options.base_port) as cluster:
        mailbox = Mailbox(cluster)
        if options.scenario == "alias":
            cluster.call_api("PUT", f"/aliases/{ALIAS}", {"mailbox": mailbox.address})
            point = create_snapshot(cluster)
            deliver_invoice(cluster, ALIAS)
            repairs = [{"filter": f'require "envelope"; if envelope :is "to" "{ALIAS}" {{ discard; }}'}]
        elif options.scenario == "repeat":
            cluster.set_filter("discard;")
            deliver_invoice(cluster, mailbox.address)
            cluster.set_filter("keep;")
            point = create_snapshot(cluster)
            repairs = [{"filter": "discard;"}, {"filter": "keep;"}]
        else:
            mailbox.run_commands("CREATE Invoices")
            point = create_snapshot(cluster)
            mailbox.run_intruder_commands("DELETE Invoices")
            repairs = [{"filter": 'require "mailbox"; if not mailboxexists "Invoices" { discard; }'}, {"cancel_clients": ["127.0.0.2"]}]
        deliver_invoice(cluster, mailbox.address)
        if not options.control:
            empty_inbox(mailbox)
        for repair in repairs:
            mailbox.commit_undo(point, **repair)
        if options.control:
            empty_inbox(mailbox)
        mailbox.restore_mail()
        emails = mailbox.list_emails()
        return None if emails == [("INBOX", "invoice")] else f"after the restore, the mailbox holds {emails}"


if __name__ == "__main__":
    run_reproduction(__doc__, reproduce_bug, ("alias", "repeat", "folder"))
