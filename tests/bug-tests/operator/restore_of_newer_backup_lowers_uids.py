#!/usr/bin/env python3
"""After the restore of an older backup, that of a newer one gives new mail lower UIDs under the same UIDVALIDITY.

Trigger: a mailbox is exported twice, a minute apart. The older backup is restored into a new cluster, and gets an email. That
cluster is lost, and the same is done with the newer backup. With --control, the older backup is restored both times.
Expected (IMP-3): the second email has a higher UID, or another UIDVALIDITY.
Got: a lower UID, because the skipped count depends on the age of each backup.
"""

import argparse
import contextlib
import sys
import tempfile
import time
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
        older_directory, newer_directory = Path(name, "older"), Path(name, "newer")
        with Cluster(arguments.base_port, storage_node_count=1) as cluster:
            cluster.create_mailboxes(ADDRESS)
            append_email(cluster, "exported")
            cluster.run_json("mailbox", "export", ADDRESS, "--maildir", older_directory)
            time.sleep(60)
            cluster.run_json("mailbox", "export", ADDRESS, "--maildir", newer_directory)
        results = []
        for index, directory in enumerate((older_directory, older_directory if arguments.control else newer_directory)):
            with Cluster(arguments.base_port, storage_node_count=1) as cluster:
                cluster.create_mailboxes(ADDRESS)
                cluster.run_json("mailbox", "import", ADDRESS, "--maildir", directory)
                results.append(append_email(cluster, f"after-restore-{index}"))
    (first_validity, first_uid), (second_validity, second_uid) = results
    is_lowered = first_validity == second_validity and second_uid <= first_uid
    return f"UID {second_uid} followed UID {first_uid}" if is_lowered else None


run_script(check_restore, 27400)
