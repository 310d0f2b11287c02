#!/usr/bin/env python3
"""A restore from an incomplete backup exits with 0 if the missing files are those of deleted mail or of a whole folder.

Trigger: one copy of a backup lacks the file that `mailrewind-deleted` names. Another has a folder's `dovecot-uidlist`, but
not its `cur`, `new` and `tmp`, as after an interrupted copy. With --control, the file is truncated and `new` stays.
Expected (MIG-6, docs/guide/backup.md): the import lists "an exported file that is missing", and exits with 1.
Got: exit status 0 without a warning, and the mailbox lacks the email.
"""

import argparse
import shutil
import sys

sys.dont_write_bytecode = True
from local_cluster import Cluster, create_email, run_script

ADDRESS = "ann@example.org"


def check_restore(arguments: argparse.Namespace) -> str | None:
    with Cluster(arguments.base_port, storage_node_count=1) as cluster:
        cluster.create_mailboxes(ADDRESS, "without-file@example.org", "without-folder@example.org")
        session = cluster.open_session(ADDRESS)
        session.append_email("INBOX", create_email("deleted"), "\\Deleted")
        session.append_email("Sent", create_email("sent"))
        backup_directory = cluster.directory / "backup"
        cluster.run_json("mailbox", "export", ADDRESS, "--maildir", backup_directory)
        session.run_command("SELECT INBOX")
        session.run_command("EXPUNGE")
        cluster.run_json("mailbox", "export", ADDRESS, "--maildir", backup_directory)
        copies = [shutil.copytree(backup_directory, cluster.directory / name) for name in ("without-file", "without-folder")]
        mail_file = min((copies[0] / "cur").iterdir())
        if arguments.control:
            mail_file.write_bytes(b"")
        else:
            mail_file.unlink()
        for name in ["cur", "tmp"] if arguments.control else ["cur", "new", "tmp"]:
            shutil.rmtree(copies[1] / ".Sent" / name)
        violations = []
        for directory in copies:
            address = f"{directory.name}@example.org"
            exit_status, result = cluster.run_command("mailbox", "import", address, "--maildir", directory)
            if exit_status == 0:
                violations.append(f"{directory.name}: exit status 0 with {result}, restored {cluster.list_subjects(address)}")
        return "; ".join(violations) or None


run_script(check_restore, 27200)
