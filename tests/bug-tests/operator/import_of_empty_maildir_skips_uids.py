#!/usr/bin/env python3
"""The import of an empty Dovecot Maildir skips over a million UIDs, so a later import cannot keep the source's.

Trigger: a Maildir is imported while it is empty, and again after it got an email. With --control, only the second import runs.
Expected (MIG-1): the email keeps its UID, because the destination folder has never held mail.
Got: the empty Maildir counts as an export, so the email gets a UID above 1,000,000, with a warning.
"""

import argparse
import contextlib
import sys

sys.dont_write_bytecode = True
from local_cluster import Cluster, create_email, run_script

ADDRESS = "ann@example.org"
BASE_NAME = "1700000000.M1P1.host"


def check_import(arguments: argparse.Namespace) -> str | None:
    with Cluster(arguments.base_port, storage_node_count=1) as cluster:
        cluster.create_mailboxes(ADDRESS)
        maildir = cluster.directory / "Maildir"
        (maildir / "cur").mkdir(parents=True)
        (maildir / "dovecot-uidlist").write_text("3 V1234 N1\n")
        if not arguments.control:
            cluster.run_json("mailbox", "import", ADDRESS, "--maildir", maildir)
        (maildir / "cur" / f"{BASE_NAME}:2,S").write_bytes(create_email("first"))
        (maildir / "dovecot-uidlist").write_text(f"3 V1234 N2\n1 :{BASE_NAME}\n")
        cluster.run_json("mailbox", "import", ADDRESS, "--maildir", maildir)
        with contextlib.closing(cluster.open_session(ADDRESS)) as session:
            uids = [message["uid"] for message in session.read_folder("INBOX")[1]]
        return None if uids == [1] else f"expected UID 1, got {uids}"


run_script(check_import, 27400)
