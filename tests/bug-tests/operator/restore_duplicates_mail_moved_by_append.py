#!/usr/bin/env python3
"""A restore duplicates an email that a synchronizing client has moved by APPEND and EXPUNGE since the export.

Trigger: after an export, a client appends an email of INBOX to Archive, with its bytes and date, and expunges the
original. The export is then imported. With --control, the client uses MOVE.
Expected (MIG-4): a message of the mailbox's own export that has moved to another folder counts as existing.
Got: exit status 0, and the email is in both folders.
"""

import argparse
import sys

sys.dont_write_bytecode = True
from local_cluster import Cluster, create_email, run_script

ADDRESS = "ann@example.org"


def check_restore(arguments: argparse.Namespace) -> str | None:
    with Cluster(arguments.base_port, storage_node_count=1) as cluster:
        cluster.create_mailboxes(ADDRESS)
        cluster.deliver_emails(ADDRESS, create_email("invoice"))
        backup_directory = cluster.directory / "backup"
        cluster.run_json("mailbox", "export", ADDRESS, "--maildir", backup_directory)
        session = cluster.open_session(ADDRESS)
        message = session.read_folder("INBOX")[1][0]
        session.run_command("SELECT INBOX")
        if arguments.control:
            session.run_command("MOVE 1 Archive")
        else:
            session.run_command(f'APPEND Archive () "{message["date"]}"', message["email"])
            session.run_command("STORE 1 +FLAGS (\\Deleted)")
            session.run_command("EXPUNGE")
        print(cluster.run_json("mailbox", "import", ADDRESS, "--maildir", backup_directory))
        subjects = cluster.list_subjects(ADDRESS)
        return None if subjects == {"Archive": ["invoice"]} else f"the mailbox holds {subjects}"


run_script(check_restore, 27200)
