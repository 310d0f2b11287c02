#!/usr/bin/env python3
"""A refused export leaves `cur`, `new` and `tmp` in the directory, so that a later import takes it for the Maildir.

Trigger: an export into a home directory that contains a Maildir is refused. That home directory is then imported. With --control,
there is no export.
Expected (MIG-1, docs/guide/backup.md): the refusal changes nothing, and the import keeps the folders.
Got: the import exits with 0. INBOX stays empty, and the mail is in `Maildir` and `Maildir/Sent`.
"""

import argparse
import sys

sys.dont_write_bytecode = True
from local_cluster import Cluster, SetupError, create_email, run_script

ADDRESS = "ann@example.org"


def check_import(arguments: argparse.Namespace) -> str | None:
    with Cluster(arguments.base_port, storage_node_count=1) as cluster:
        cluster.create_mailboxes(ADDRESS)
        home_directory = cluster.directory / "home"
        for subject, name in (("received", "Maildir/cur"), ("sent", "Maildir/.Sent/cur")):
            (home_directory / name).mkdir(parents=True)
            (home_directory / name / "1700000000.M1P1.host:2,S").write_bytes(create_email(subject))
        if not arguments.control and cluster.run_command("mailbox", "export", ADDRESS, "--maildir", home_directory)[0] != 1:
            raise SetupError("the export was not refused")
        cluster.run_json("mailbox", "import", ADDRESS, "--maildir", home_directory)
        subjects = cluster.list_subjects(ADDRESS)
        return None if subjects == {"INBOX": ["received"], "Sent": ["sent"]} else f"the import exited with 0 and stored {subjects}"


run_script(check_import, 27400)
