#!/usr/bin/env python3
"""A second restore of one backup reuses UIDs if the first has used more than 4 per second (export-10).

Trigger: a backup is restored into a new cluster, where COPY adds 4,095 messages to INBOX. That cluster is lost at once, and the
backup is restored again. With --control, there is no COPY.
Expected (IMP-3): the email after the second restore has a higher UID than the one after the first, or another UIDVALIDITY.
Got: it has the UID of one of the copies.
"""

import argparse
import contextlib
import sys
import tempfile
from pathlib import Path

sys.dont_write_bytecode = True
from local_cluster import Cluster, create_email, run_script

ADDRESS = "ann@example.org"


def append_email(cluster: Cluster, subject: str) -> tuple[int, int]:
    """Returns the UIDVALIDITY of INBOX and the UID of the new email."""
    with contextlib.closing(cluster.open_session(ADDRESS)) as session:
        session.append_email("INBOX", create_email(subject))
        uid_validity, messages = session.read_folder("INBOX")
        return uid_validity, messages[-1]["uid"]


def check_restore(arguments: argparse.Namespace) -> str | None:
    with tempfile.TemporaryDirectory() as name:
        backup_directory = Path(name, "backup")
        with Cluster(arguments.base_port, storage_node_count=1) as cluster:
            cluster.create_mailboxes(ADDRESS)
            append_email(cluster, "exported")
            cluster.run_json("mailbox", "export", ADDRESS, "--maildir", backup_directory)
        results = []
        for index, copy_count in enumerate((0 if arguments.control else 12, 0)):
            with Cluster(arguments.base_port, storage_node_count=1) as cluster:
                cluster.create_mailboxes(ADDRESS)
                cluster.run_json("mailbox", "import", ADDRESS, "--maildir", backup_directory)
                with contextlib.closing(cluster.open_session(ADDRESS)) as session:
                    for _ in range(copy_count):
                        session.run_command("SELECT INBOX")
                        session.run_command("COPY 1:* INBOX")
                results.append(append_email(cluster, f"after-restore-{index}"))
    (first_validity, first_uid), (second_validity, second_uid) = results
    is_lowered = first_validity == second_validity and second_uid <= first_uid
    return f"UID {second_uid} followed UID {first_uid}" if is_lowered else None


run_script(check_restore, 27400)
