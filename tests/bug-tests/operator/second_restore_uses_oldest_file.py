#!/usr/bin/env python3
"""An email that was restored once returns from a second deletion in the folder and with the flags of the first.

Trigger: an email is deleted from INBOX and restored from a repeated export. The user flags it, moves it to Taxes, and
later deletes that folder. An export into the same directory follows each step, and then an import.
With --control, the first deletion and restore are left out.
Expected: the email returns to Taxes with its flag; docs/guide/backup.md restores no file that a newer file supersedes.
Got: exit status 0; the email returns to INBOX without the flag, and Taxes does not return.
"""

import sys

sys.dont_write_bytecode = True
from local_cluster import Cluster, create_email, run_script

ADDRESS = "ann@example.org"


def check_restore(arguments):
    with Cluster(arguments.base_port, storage_node_count=1) as cluster:
        cluster.create_mailboxes(ADDRESS)
        cluster.deliver_emails(ADDRESS, create_email("invoice"))
        session = cluster.open_session(ADDRESS)

        def run_migration(command):
            print(command, cluster.run_json("mailbox", command, ADDRESS, "--maildir", cluster.directory / "backup"))

        def read_flags():
            folders = {folder: session.read_folder(folder)[1] for folder in session.list_folders()}
            return {folder: [message["flags"] for message in messages] for folder, messages in folders.items() if messages}

        run_migration("export")
        if not arguments.control:
            for command in ("SELECT INBOX", "STORE 1 +FLAGS (\\Deleted)", "CLOSE"):
                session.run_command(command)
            run_migration("export")
            run_migration("import")
        for command in ("CREATE Taxes", "SELECT INBOX", "STORE 1 +FLAGS (\\Flagged)", "MOVE 1 Taxes"):
            session.run_command(command)
        expected = read_flags()
        run_migration("export")
        session.run_command("SELECT INBOX")
        session.run_command("DELETE Taxes")
        run_migration("export")
        run_migration("import")
        actual = read_flags()
        return None if actual == expected else f"expected {expected}, got {actual}"


run_script(check_restore, 27200)
