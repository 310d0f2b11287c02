#!/usr/bin/env python3
"""A restore from an incomplete copy of a backup exits with 0, although the backup's UID list names the missing file.

Trigger: one of three exported mail files is missing, as after an interrupted copy of the backup, which is then imported
into an empty mailbox. With --control, the file is truncated instead.
Expected (MIG-6): the import lists the email that `dovecot-uidlist` names and it cannot read, and exits with 1.
Got: exit status 0 without a warning, and the mailbox lacks the email. A truncated file is listed.
"""

import argparse
import sys

sys.dont_write_bytecode = True
from local_cluster import Cluster, create_email, run_script

SOURCE_ADDRESS = "ann@example.org"
DESTINATION_ADDRESS = "restored@example.org"
SUBJECTS = ["contract", "invoice", "receipt"]


def check_restore(arguments: argparse.Namespace) -> str | None:
    with Cluster(arguments.base_port, storage_node_count=1) as cluster:
        cluster.create_mailboxes(SOURCE_ADDRESS, DESTINATION_ADDRESS)
        cluster.deliver_emails(SOURCE_ADDRESS, *map(create_email, SUBJECTS))
        backup_directory = cluster.directory / "backup"
        cluster.run_json("mailbox", "export", SOURCE_ADDRESS, "--maildir", backup_directory)
        mail_file = min((backup_directory / "cur").iterdir())
        if arguments.control:
            mail_file.write_bytes(b"")
        else:
            mail_file.unlink()
        exit_status, result = cluster.run_command("mailbox", "import", DESTINATION_ADDRESS, "--maildir", backup_directory)
        print(exit_status, result)
        subjects = cluster.list_subjects(DESTINATION_ADDRESS)["INBOX"]
        return None if exit_status == 1 else f"exit status {exit_status}, and INBOX holds {subjects} of {SUBJECTS}"


run_script(check_restore, 27200)
