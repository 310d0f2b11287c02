#!/usr/bin/env python3
"""A restore into a new cluster keeps UIDVALIDITY and UIDs, but gives cached EMAILIDs to other emails.

Trigger: emails arrive alternately in Archive and INBOX, and the mailbox is exported. The cluster is lost and created again, and
the backup is imported. With --control, the backup is imported into the original cluster.
Expected (P3, IMP-3, RFC 8474 section 5.1): an EMAILID never names a second email.
Got: the new cluster counts ids from the start. A client that caches bodies by EMAILID shows another email's content.
"""

import argparse
import contextlib
import re
import sys
import tempfile
from pathlib import Path

sys.dont_write_bytecode = True
from local_cluster import Cluster, SetupError, create_email, run_script

ADDRESS = "ann@example.org"
FOLDERS = ("Archive", "INBOX")
EMAIL_COUNT = 20


def read_subjects_by_email_id(cluster: Cluster) -> dict[str, str]:
    subjects = {}
    with contextlib.closing(cluster.open_session(ADDRESS)) as session:
        for folder in FOLDERS:
            session.run_command(f"EXAMINE {folder}")
            for line in session.run_command("UID FETCH 1:* (EMAILID BODY.PEEK[HEADER])"):
                if email_id := re.search(r"EMAILID \((\S+)\)", line.decode()):
                    subjects[email_id[1]] = re.search(r"Subject: (\S+)", line.decode())[1]
    if len(subjects) != EMAIL_COUNT:
        raise SetupError(f"expected {EMAIL_COUNT} emails, got {subjects}")
    return subjects


def check_restore(arguments: argparse.Namespace) -> str | None:
    with tempfile.TemporaryDirectory() as name, contextlib.ExitStack() as clusters:
        backup_directory = Path(name, "backup")
        cluster = clusters.enter_context(Cluster(arguments.base_port, storage_node_count=1))
        cluster.create_mailboxes(ADDRESS)
        with contextlib.closing(cluster.open_session(ADDRESS)) as session:
            for number in range(EMAIL_COUNT):
                session.append_email(FOLDERS[number % 2], create_email(f"email-{number}"))
        cached = read_subjects_by_email_id(cluster)
        cluster.run_json("mailbox", "export", ADDRESS, "--maildir", backup_directory)
        if not arguments.control:
            clusters.close()
            cluster = clusters.enter_context(Cluster(arguments.base_port, storage_node_count=1))
            cluster.create_mailboxes(ADDRESS)
        print("import:", cluster.run_json("mailbox", "import", ADDRESS, "--maildir", backup_directory))
        restored = read_subjects_by_email_id(cluster)
    reused = {key: (cached[key], subject) for key, subject in restored.items() if cached.get(key, subject) != subject}
    return f"these EMAILIDs have named two emails: {reused}" if reused else None


run_script(check_restore, 27400)
