#!/usr/bin/env python3
"""A second restore of one backup gives new mail lower UIDs than the first restore did, under the same UIDVALIDITY.

Trigger: a backup is restored into a new cluster, and each folder gets an email. That cluster is lost too, the same backup is
restored again, and each folder gets another email. With --control, the second restore uses an export of the first.
Expected (IMP-3): UIDs ascend, so `UID FETCH n:*` from the cached UIDNEXT returns the new email.
Got: each restore skips an independent random count, so in half of the folders the new email is below the cached UIDNEXT.
"""

import argparse
import contextlib
import sys
import tempfile
from pathlib import Path

sys.dont_write_bytecode = True
from local_cluster import Cluster, SetupError, create_email, run_script

ADDRESS = "ann@example.org"
FOLDERS = [f"Folder{number}" for number in range(20)]


def append_to_folders(cluster: Cluster, subject: str) -> dict[str, tuple[int, int]]:
    """Returns the UIDVALIDITY of each folder and the UID of its new email."""
    uids = {}
    with contextlib.closing(cluster.open_session(ADDRESS)) as session:
        for folder in FOLDERS:
            session.send_command(f"CREATE {folder}")
            session.append_email(folder, create_email(f"{subject}-{folder}"))
            uid_validity, messages = session.read_folder(folder)
            if messages[0]["subject"] != f"exported-{folder}":
                raise SetupError(f"{folder} lacks its exported email: {messages}")
            uids[folder] = (uid_validity, messages[-1]["uid"])
    return uids


def check_restore(arguments: argparse.Namespace) -> str | None:
    with tempfile.TemporaryDirectory() as name:
        backup_directory = Path(name, "backup")
        with Cluster(arguments.base_port, storage_node_count=1) as cluster:
            cluster.create_mailboxes(ADDRESS)
            append_to_folders(cluster, "exported")
            cluster.run_json("mailbox", "export", ADDRESS, "--maildir", backup_directory)
        results = []
        for subject in ("after-first-restore", "after-second-restore"):
            with Cluster(arguments.base_port, storage_node_count=1) as cluster:
                cluster.create_mailboxes(ADDRESS)
                cluster.run_json("mailbox", "import", ADDRESS, "--maildir", backup_directory)
                results.append(append_to_folders(cluster, subject))
                if arguments.control:
                    backup_directory = Path(name, subject)
                    cluster.run_json("mailbox", "export", ADDRESS, "--maildir", backup_directory)
    first, second = results
    lowered = {name: (first[name][1], uid) for name, (validity, uid) in second.items() if validity == first[name][0] and uid <= first[name][1]}
    return f"in {len(lowered)} of {len(FOLDERS)} folders the later email has the lower UID: {lowered}" if lowered else None


run_script(check_restore, 27400)
