#!/usr/bin/env python3
"""`mailbox restore` returns discarded phishing and an intruder's folder, if the user deleted them before the undo (RST-1).

Trigger: the user deletes something that a later undo takes out of the timeline, and the mailbox is then restored.
  discarded: the user expunges a phishing email from INBOX, and a repair discards it.
  uploaded:  a client creates Hacked and uploads an email to it. The user deletes Hacked, and the client is cancelled.
  moved:     a client moves an email from INBOX to its new folder Hacked. The user opens and expunges it, and the client is cancelled.
Control: the user deletes nothing before the undo. In `moved`, the user expunges the email after the undo.
Expected: the restore returns neither the phishing nor the folder Hacked, which the repaired timeline never has.
Got: it returns them.
"""

import argparse
import sys

sys.dont_write_bytecode = True
from local_cluster import build_email, run_reproduction
from rules_support import Mailbox, create_cluster, create_snapshot


def reproduce_bug(options: argparse.Namespace) -> str | None:
    with create_cluster(options.base_port) as cluster:
        mailbox = Mailbox(cluster)
        point = create_snapshot(cluster)
        if options.scenario == "discarded":
            mailbox.deliver_email("phishing")
            if not options.control:
                # The reply to a plain STORE would show the message, which an undo then keeps in Junk.
                mailbox.run_commands("SELECT INBOX", "STORE 1 +FLAGS.SILENT (\\Deleted)", "EXPUNGE")
            mailbox.commit_undo(point, filter="discard;")
        elif options.scenario == "uploaded":
            mailbox.run_intruder_commands("CREATE Hacked", ("APPEND Hacked", build_email("phishing")))
            if not options.control:
                mailbox.run_commands("DELETE Hacked")
            mailbox.cancel_intruder(point)
        else:
            mailbox.deliver_email("contract")
            mailbox.run_intruder_commands("CREATE Hacked", "SELECT INBOX", "MOVE 1 Hacked")
            mailbox.run_commands("SELECT Hacked", "FETCH 1 BODY[]")
            if not options.control:
                mailbox.expunge_first_message("Hacked")
            mailbox.cancel_intruder(point)
            if options.control:
                mailbox.expunge_first_message("INBOX")
        if mailbox.list_emails() or "Hacked" in mailbox.list_folders():
            raise RuntimeError(f"before the restore, the mailbox holds {mailbox.list_emails()} and {mailbox.list_folders()}")
        mailbox.restore_mail()
        emails = mailbox.list_emails()
        if "Hacked" in mailbox.list_folders() or any(subject == "phishing" for _, subject in emails):
            return f"after the restore, the mailbox holds {emails}"
        return None


if __name__ == "__main__":
    run_reproduction(__doc__, reproduce_bug, ("discarded", "uploaded", "moved"))
