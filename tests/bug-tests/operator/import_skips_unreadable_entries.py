#!/usr/bin/env python3
"""A Maildir import omits the files and folders whose attributes it cannot read, and exits with 0.

Trigger: the folder .Archive and one mail file are symbolic links to a volume that is not mounted.
With --control, the targets exist.
Expected: the import lists both and exits with 1 (MIG-6).
Got: exit status 0, no warning and no failure; 1 of 3 emails is imported.
"""

import sys

sys.dont_write_bytecode = True
from local_cluster import Cluster, create_email, run_script

ADDRESS = "ann@example.org"


def check_import(arguments):
    with Cluster(arguments.base_port, storage_node_count=1) as cluster:
        cluster.create_mailboxes(ADDRESS)
        maildir, volume = cluster.directory / "Maildir", cluster.directory / "volume"
        (maildir / "cur").mkdir(parents=True)
        (volume / "archive" / "cur").mkdir(parents=True)
        (maildir / "cur" / "1.host:2,").write_bytes(create_email("regular"))
        (volume / "large").write_bytes(create_email("linked"))
        (volume / "archive" / "cur" / "3.host:2,").write_bytes(create_email("archived"))
        (maildir / "cur" / "2.host:2,").symlink_to(volume / "large")
        (maildir / ".Archive").symlink_to(volume / "archive")
        (maildir / "dovecot-uidlist").write_text("3 V77 N3\n1 :1.host\n2 :2.host\n")
        if not arguments.control:
            volume.rename(cluster.directory / "unmounted")
        exit_status, result = cluster.run_command("mailbox", "import", ADDRESS, "--maildir", maildir)
        subjects = cluster.list_subjects(ADDRESS)
        print(exit_status, result)
        if exit_status == 0 and subjects != {"INBOX": ["linked", "regular"], "Archive": ["archived"]}:
            return f"the import exited with 0, and the mailbox holds only {subjects}"
        return None


run_script(check_import, 27200)
