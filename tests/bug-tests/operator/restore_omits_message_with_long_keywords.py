#!/usr/bin/env python3
"""A message whose keywords are within IMAP's limits cannot be restored, because they exceed the admin API's request line.

Trigger: a message has 256 keywords of 255 bytes. With --control, they have 25 bytes.
Expected (MIG-5, docs/guide/backup.md): an import of the export restores all.
Got: the import lists the message as failed on every run: `the request is not valid HTTP, or its head is too long`.
"""

import argparse
import contextlib
import sys

sys.dont_write_bytecode = True
from local_cluster import Cluster, create_email, run_script

ADDRESS = "ann@example.org"
RESTORED_ADDRESS = "restored@example.org"


def check_restore(arguments: argparse.Namespace) -> str | None:
    with Cluster(arguments.base_port, storage_node_count=1) as cluster:
        cluster.create_mailboxes(ADDRESS, RESTORED_ADDRESS)
        keywords = [f"k{index}".ljust(25 if arguments.control else 255, "x") for index in range(256)]
        with contextlib.closing(cluster.open_session(ADDRESS)) as session:
            session.append_email("INBOX", create_email("labelled"), " ".join(keywords))
        backup_directory = cluster.directory / "backup"
        cluster.run_command("mailbox", "export", ADDRESS, "--maildir", backup_directory)
        result = cluster.run_command("mailbox", "import", RESTORED_ADDRESS, "--maildir", backup_directory)[1]
        return None if cluster.list_subjects(RESTORED_ADDRESS) == {"INBOX": ["labelled"]} else f"the message is missing: {result}"


run_script(check_restore, 27400)
