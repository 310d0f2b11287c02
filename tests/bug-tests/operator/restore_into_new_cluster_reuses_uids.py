#!/usr/bin/env python3
"""A restore into a new cluster gives the UIDs of the mail that followed the backup to other mail, under the same UIDVALIDITY.

Trigger: INBOX is exported and then gets two emails, which a client caches. The cluster is lost and created again, the backup is
imported, and two new emails arrive. With --control, the export follows the last delivery.
Expected (IMP-3; docs/guide/backup.md, "UIDs"): INBOX gets a new UIDVALIDITY, or its new mail gets UIDs that were never used.
Got: the import has no warning, and UIDs 2 and 3 name other emails. A client that has cached them never downloads the new mail.
"""

import argparse
import contextlib
import sys
import tempfile
from pathlib import Path

sys.dont_write_bytecode = True
from local_cluster import Cluster, SetupError, create_email, run_script

ADDRESS = "ann@example.org"


def read_subjects_by_uid(cluster: Cluster) -> dict[tuple[int, int], str]:
    with contextlib.closing(cluster.open_session(ADDRESS)) as session:
        uid_validity, messages = session.read_folder("INBOX")
    return {(uid_validity, message["uid"]): message["subject"] for message in messages}


def check_restore(arguments: argparse.Namespace) -> str | None:
    with tempfile.TemporaryDirectory() as name:
        backup_directory = Path(name, "backup")
        with Cluster(arguments.base_port, storage_node_count=1) as cluster:
            cluster.create_mailboxes(ADDRESS)
            cluster.deliver_emails(ADDRESS, create_email("exported"))
            cluster.run_json("mailbox", "export", ADDRESS, "--maildir", backup_directory)
            cluster.deliver_emails(ADDRESS, create_email("after-export-1"), create_email("after-export-2"))
            cached = read_subjects_by_uid(cluster)
            if arguments.control:
                cluster.run_json("mailbox", "export", ADDRESS, "--maildir", backup_directory)
        with Cluster(arguments.base_port, storage_node_count=1) as cluster:
            cluster.create_mailboxes(ADDRESS)
            print("import:", cluster.run_json("mailbox", "import", ADDRESS, "--maildir", backup_directory))
            cluster.deliver_emails(ADDRESS, create_email("after-restore-1"), create_email("after-restore-2"))
            restored = read_subjects_by_uid(cluster)
    if "exported" not in restored.values():
        raise SetupError(f"the import restored nothing: {restored}")
    reused = {key: (cached[key], subject) for key, subject in restored.items() if cached.get(key, subject) != subject}
    return f"these pairs of UIDVALIDITY and UID have named two emails: {reused}" if reused else None


run_script(check_restore, 27400)
