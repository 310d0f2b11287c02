#!/usr/bin/env python3
"""An export accepts the parent directory of other mailboxes' backups, and its restore includes their mail.

Trigger: one mailbox is exported into backup/ann, and another into backup. With --control, the second goes into backup/bob.
Expected (docs/guide/backup.md, "Backups"): a refusal, as for the parent of another server's Maildirs.
Got: the export and its import exit with 0, and the second user gets the first user's mail in a folder `ann`.
"""

import argparse
import sys

sys.dont_write_bytecode = True
from local_cluster import Cluster, SetupError, create_email, run_script

ADDRESS = "ann@example.org"
OTHER_ADDRESS = "bob@example.org"


def check_export(arguments: argparse.Namespace) -> str | None:
    with Cluster(arguments.base_port, storage_node_count=1) as cluster:
        cluster.create_mailboxes(ADDRESS, OTHER_ADDRESS)
        cluster.deliver_emails(ADDRESS, create_email("only-for-ann"))
        cluster.deliver_emails(OTHER_ADDRESS, create_email("for-bob"))
        parent_directory = cluster.directory / "backup"
        cluster.run_json("mailbox", "export", ADDRESS, "--maildir", parent_directory / "ann")
        directory = parent_directory / "bob" if arguments.control else parent_directory
        exit_status, result = cluster.run_command("mailbox", "export", OTHER_ADDRESS, "--maildir", directory)
        if exit_status != 0:
            if arguments.control or "export into a new directory" not in str(result):
                raise SetupError(f"the export failed: {result}")
            return None
        cluster.run_json("mailbox", "import", OTHER_ADDRESS, "--maildir", directory)
        subjects = cluster.list_subjects(OTHER_ADDRESS)
        return None if subjects == {"INBOX": ["for-bob"]} else f"the restored {OTHER_ADDRESS} holds {subjects}"


run_script(check_export, 27400)
