#!/usr/bin/env python3
"""`mailbox restore` puts mail into Junk that belongs in its folder, and the reverse (helpdesk-2 to -4, RST-1).

  import: two imports have the same email, the user deletes its folder, and the first import is cancelled.
          Expected: it returns to its folder. Got: Junk. The control deletes the folder after the undo.
  forged: a client uploads an altered invoice under the original's Message-ID, the user reads and deletes it, and the client is cancelled.
          Expected: Junk (docs/guide/deleted-mail.md). Got: INBOX, beside the original. The control uses another Message-ID.
  revert: the user deletes unshown phishing, an undo discards it, and an earlier, empty undo is reverted.
          Expected: it does not return. Got: INBOX. The control reverts nothing.
"""

import argparse
import sys

sys.dont_write_bytecode = True
from local_cluster import build_email, run_reproduction
from rules_support import Mailbox, create_cluster, create_snapshot
from tools_support import write_maildir
from vault_backup import run_json

DELETION_COMMANDS = ("STORE * +FLAGS.SILENT (\\Deleted)", "EXPUNGE")


def cancel_first_import(mailbox: Mailbox, is_control: bool) -> list:
    cluster = mailbox.cluster
    point = create_snapshot(cluster)
    imports = [run_json(cluster, "mailbox", "import", mailbox.address, "--maildir",
                        write_maildir(cluster.directory / name, {"Projects": [name, "shared"]})) for name in ("wrong", "own")]
    if not is_control:
        mailbox.run_commands("DELETE Projects")
    mailbox.commit_undo(point, cancel_operations=[imports[0]["operation_id"]])
    if is_control:
        mailbox.run_commands("SELECT Projects", "UNSELECT", "DELETE Projects")
    return [("Projects", "own"), ("Projects", "shared")]


def cancel_forgery(mailbox: Mailbox, is_control: bool) -> list:
    mailbox.run_commands(("APPEND INBOX", build_email("invoice")), "SELECT INBOX", "FETCH 1 BODY[]")
    point = create_snapshot(mailbox.cluster)
    forgery = build_email("forged") if is_control else build_email("invoice").replace(b"Subject: invoice", b"Subject: forged")
    mailbox.run_intruder_commands(("APPEND INBOX", forgery))
    mailbox.run_commands("SELECT INBOX", "FETCH 2 BODY[]", *DELETION_COMMANDS)
    mailbox.cancel_intruder(point)
    return [("INBOX", "invoice"), ("Junk", "forged")]


def revert_unrelated_undo(mailbox: Mailbox, is_control: bool) -> list:
    first_point = create_snapshot(mailbox.cluster)
    mailbox.run_commands("CREATE Projects")
    empty_undo_id = mailbox.commit_undo(first_point)
    point = create_snapshot(mailbox.cluster)
    mailbox.deliver_email("phishing")
    mailbox.run_commands("SELECT INBOX", *DELETION_COMMANDS)
    mailbox.commit_undo(point, filter="discard;")
    if not is_control:
        mailbox.commit_undo(first_point, revert_undos=[empty_undo_id])
    return []


SCENARIOS = {"import": cancel_first_import, "forged": cancel_forgery, "revert": revert_unrelated_undo}


def reproduce_bug(options: argparse.Namespace) -> str | None:
    with create_cluster(options.base_port) as cluster:
        mailbox = Mailbox(cluster)
        expected = SCENARIOS[options.scenario](mailbox, options.control)
        mailbox.restore_mail()
        emails = mailbox.list_emails()
        return None if emails == expected else f"after the restore, the mailbox holds {emails}; expected {expected}"


if __name__ == "__main__":
    run_reproduction(__doc__, reproduce_bug, tuple(SCENARIOS))
