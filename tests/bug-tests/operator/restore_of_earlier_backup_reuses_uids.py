#!/usr/bin/env python3
"""A restore reuses UIDs under the same UIDVALIDITY if the backup has a renamed folder under both names.

Trigger: release 0.2.0 exports the folder Work with UID 1. Work gets UID 2 and is renamed to Old, and 0.2.0 exports into the
same directory again. After the upgrade the backup is imported, and Work gets a new email. With --control, there is no
second export.
Expected (IMP-3; docs/guide/backup.md, "UIDs"): Work gets a new UIDVALIDITY, because Old has its previous one.
Got: Work has its previous UIDVALIDITY, and UID 2 names another email.
"""

import contextlib
import subprocess
import sys

sys.dont_write_bytecode = True
from local_cluster import LAUNCHER, Cluster, create_email, run_script, wait_until

ADDRESS = "ann@example.org"


def read_subjects_by_uid(session):
    uid_validity, messages = session.read_folder("Work")
    return {(uid_validity, message["uid"]): message["subject"] for message in messages}


def check_restore(arguments):
    previous_launcher = subprocess.check_output([".ci/build-previous-release", "0.2.0"], text=True).strip().splitlines()[-1]
    with Cluster(arguments.base_port, launcher=previous_launcher, storage_node_count=1) as cluster:
        cluster.create_mailboxes(ADDRESS)
        backup_directory = cluster.directory / "backup"
        with contextlib.closing(cluster.open_session(ADDRESS)) as session:
            session.run_command("CREATE Work")
            session.append_email("Work", create_email("first"))
            cluster.run_json("mailbox", "export", ADDRESS, "--maildir", backup_directory)
            session.append_email("Work", create_email("second"))
            before = read_subjects_by_uid(session)
            session.run_command("SELECT INBOX")
            session.run_command("RENAME Work Old")
        if not arguments.control:
            cluster.run_json("mailbox", "export", ADDRESS, "--maildir", backup_directory)
        cluster.launcher = LAUNCHER
        cluster.upgrade_by_full_stop()
        wait_until(lambda: (cluster.run_json("cluster", "status").get("feature_level") or 0) >= 3, 90, "feature level 3")
        print(cluster.run_json("mailbox", "import", ADDRESS, "--maildir", backup_directory))
        with contextlib.closing(cluster.open_session(ADDRESS)) as session:
            session.append_email("Work", create_email("third"))
            after = read_subjects_by_uid(session)
        is_reused = any(before.get(key, subject) != subject for key, subject in after.items())
        return f"(UIDVALIDITY, UID) in Work named {before}, and now {after}" if is_reused else None


run_script(check_restore, 27400)
