#!/usr/bin/env python3
"""An export accepts another server's Maildir, replaces its UID list, and leaves each message in it twice.

Trigger: a Dovecot Maildir is imported, and the mailbox is exported back into it, as when a migration is rolled back.
With --control, the export goes to a new directory.
Expected (MIG-5; docs/reference/commands.md, "A new directory, or that of an earlier export"): the export refuses it, or stores each message once.
Got: it exits with 0. The original files lose their UIDs, and an import of the directory duplicates every message.
"""

import argparse
import sys

sys.dont_write_bytecode = True
from local_cluster import Cluster, SetupError, create_email, run_script

ADDRESS = "ann@example.org"


def check_export(arguments: argparse.Namespace) -> str | None:
    with Cluster(arguments.base_port, storage_node_count=1) as cluster:
        cluster.create_mailboxes(ADDRESS)
        source_directory = cluster.directory / "Maildir"
        (source_directory / "cur").mkdir(parents=True)
        (source_directory / "cur" / "1600000000.M1P1.host:2,S").write_bytes(create_email("migrated"))
        (source_directory / "dovecot-uidlist").write_text("3 V1600000000 N2\n1 :1600000000.M1P1.host\n")
        cluster.run_json("mailbox", "import", ADDRESS, "--maildir", source_directory)
        directory = cluster.directory / "backup" if arguments.control else source_directory
        exit_status, result = cluster.run_command("mailbox", "export", ADDRESS, "--maildir", directory)
        if exit_status != 0:
            if arguments.control or "export into a new directory" not in str(result):
                raise SetupError(f"the export failed: {result}")
            return None
        cluster.run_json("mailbox", "import", ADDRESS, "--maildir", directory)
        subjects, file_count = cluster.list_subjects(ADDRESS), len(list(directory.glob("cur/*")))
        if subjects == {"INBOX": ["migrated"]} and file_count == 1:
            return None
        return f"the export exited with 0 and left {file_count} files of one message; after an import the mailbox holds {subjects}"


run_script(check_export, 27400)
