#!/usr/bin/env python3
"""A restore brings back only one of the copies of a deleted email if an import or APPEND had stored the copies.

Trigger: import a Maildir that has one email in the folders Invoices and Taxes, and export the mailbox. The user deletes
both folders. Export into the same directory again, as a nightly backup does, and import it. With --control, there is no
second export.
Expected: both folders return with the email (MIG-4, "deleted mail included"); neither file is newer than the other.
Got: exit status 0 without a warning; the folder Taxes does not return, and its message is counted as existing.
"""

import os
import sys

sys.dont_write_bytecode = True
from local_cluster import Cluster, create_email, run_script

ADDRESS = "ann@example.org"
FOLDERS = ("Invoices", "Taxes")
DATE_SECONDS = 1_600_000_000


def check_restore(arguments):
    with Cluster(arguments.base_port, storage_node_count=1) as cluster:
        cluster.create_mailboxes(ADDRESS)
        source_directory, backup_directory = cluster.directory / "source", cluster.directory / "backup"
        (source_directory / "cur").mkdir(parents=True)
        for folder in FOLDERS:
            path = source_directory / f".{folder}" / "cur" / f"{DATE_SECONDS}.M1.host:2,S"
            path.parent.mkdir(parents=True)
            path.write_bytes(create_email("invoice"))
            os.utime(path, (DATE_SECONDS, DATE_SECONDS))
        cluster.run_json("mailbox", "import", ADDRESS, "--maildir", source_directory)
        expected = cluster.list_subjects(ADDRESS)
        cluster.run_json("mailbox", "export", ADDRESS, "--maildir", backup_directory)

        session = cluster.open_session(ADDRESS)
        for folder in FOLDERS:
            session.run_command(f"DELETE {folder}")
        if not arguments.control:
            cluster.run_json("mailbox", "export", ADDRESS, "--maildir", backup_directory)
        print("import:", cluster.run_command("mailbox", "import", ADDRESS, "--maildir", backup_directory))
        actual = cluster.list_subjects(ADDRESS)
        return None if actual == expected else f"expected {expected}, got {actual}"


run_script(check_restore, 27200)
