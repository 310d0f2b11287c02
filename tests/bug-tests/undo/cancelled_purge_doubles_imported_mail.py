#!/usr/bin/env python3
"""Cancelling a purge doubles the mail that the operator has already imported again (host-1).

Trigger: the operator exports a mailbox, purges its INBOX, imports the export, and then cancels the purge. The control omits the import.
Expected: each email is in INBOX once.
Got: each email is there twice.
"""

import sys

sys.dont_write_bytecode = True
from misfiled_mail import ADDRESS
from undo_support import Cluster, build_email, run_script

EMAIL_COUNT = 108


def check(cluster: Cluster, is_control: bool) -> str | None:
    cluster.create_mailboxes(ADDRESS)
    for index in range(EMAIL_COUNT):
        cluster.send_email(ADDRESS, build_email(f"Invoice {index}"))
    expected, maildir = cluster.list_subjects(ADDRESS), cluster.work_directory / "export"
    cluster.run_cli("mailbox", "export", ADDRESS, "--maildir", maildir)
    rewind_point = cluster.create_snapshot()
    cluster.run_cli("mailbox", "purge", "--folder", "INBOX", "--older-than", "0s", "--mailbox", ADDRESS)
    if remaining := cluster.list_subjects(ADDRESS):
        raise RuntimeError(f"the purge left {len(remaining)} messages")
    if not is_control:
        cluster.run_cli("mailbox", "import", ADDRESS, "--maildir", maildir)
    cluster.run_undo(rewind_point, cancel_operations=["op1"])
    actual = cluster.list_subjects(ADDRESS)
    return None if actual == expected else f"{len(expected)} messages became {len(actual)}"


run_script(check, __doc__, 24200)
