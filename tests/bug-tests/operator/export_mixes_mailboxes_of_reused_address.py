#!/usr/bin/env python3
"""An export accepts the directory of a deleted mailbox whose address now belongs to another user.

Trigger: a mailbox is exported and deleted. After the retention window, its address is created for another user, and the
scheduled export writes to the same directory. With --control, the other user has another address.
Expected (docs/guide/backup.md, "Backups"): the export of another mailbox is refused.
Got: it exits with 0, and a restore gives the new user the previous user's mail.
"""

import argparse
import sys

sys.dont_write_bytecode = True
from local_cluster import PASSWORD, Cluster, SetupError, create_email, run_script, wait_until

ADDRESS = "ann@example.org"


def check_export(arguments: argparse.Namespace) -> str | None:
    with Cluster(arguments.base_port, "--retention", "5s", storage_node_count=1) as cluster:
        cluster.create_mailboxes(ADDRESS)
        cluster.deliver_emails(ADDRESS, create_email("for-previous-user"))
        backup_directory = cluster.directory / "backup"
        cluster.run_json("mailbox", "export", ADDRESS, "--maildir", backup_directory)
        cluster.run_json("mailbox", "delete", ADDRESS)
        address = "bob@example.org" if arguments.control else ADDRESS
        passwd_file = cluster.write_file("passwd", f"{address}:{{PLAIN}}{PASSWORD}\n")
        wait_until(lambda: cluster.run_command("mailbox", "create", "--passwd-file", passwd_file)[0] == 0, 180, "a free address", interval=2)
        cluster.deliver_emails(address, create_email("for-new-user"))
        exit_status, result = cluster.run_command("mailbox", "export", address, "--maildir", backup_directory)
        if exit_status != 0:
            if "export into a new directory" not in str(result):
                raise SetupError(f"the export failed: {result}")
            return None
        cluster.run_json("mailbox", "import", address, "--maildir", backup_directory)
        return f"the export exited with 0, and the new user's restored mailbox holds {cluster.list_subjects(address)}"


run_script(check_export, 27400)
