#!/usr/bin/env python3
"""An import of a home directory with exactly one Maildir stores the inbox in an ordinary folder.

Trigger: the Maildir is HOME/mail, and has Courier's UID list but no subfolder and no subscription file.
With --control, the directory is named Maildir.
Expected: the email is in INBOX (MIG-1; "--maildir may name a home directory that contains exactly one Maildir").
Got: exit status 0 and no warning; INBOX is empty, and the email is in the new folder "mail".
"""

import sys

sys.dont_write_bytecode = True
from local_cluster import Cluster, create_email, run_script

ADDRESS = "ann@example.org"


def check_import(arguments):
    with Cluster(arguments.base_port, storage_node_count=1) as cluster:
        cluster.create_mailboxes(ADDRESS)
        maildir = cluster.directory / "home" / ("Maildir" if arguments.control else "mail")
        for name in ("cur", "new", "tmp"):
            (maildir / name).mkdir(parents=True)
        (maildir / "cur" / "1.host:2,S").write_bytes(create_email("contract"))
        (maildir / "courierimapuiddb").write_text("1 77 2\n1 1.host\n")
        exit_status, result = cluster.run_command("mailbox", "import", ADDRESS, "--maildir", maildir.parent)
        subjects = cluster.list_subjects(ADDRESS)
        print(exit_status, result)
        return f"the mailbox holds {subjects}" if exit_status == 0 and subjects != {"INBOX": ["contract"]} else None


run_script(check_import, 27200)
