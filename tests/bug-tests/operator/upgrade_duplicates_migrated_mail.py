#!/usr/bin/env python3
"""An import or export that release 0.1.0 began, and 0.2.0 repeats, leads to duplicate mail.

Trigger 1: 0.1.0 imports an mbox email with a correct Content-Length and a ">From " line; 0.2.0 repeats the import.
Trigger 2: 0.1.0 exports the folder ~old; 0.2.0 repeats the export, and imports it into the unchanged mailbox.
With --control, the command line of 0.2.0 also makes the first import and export.
Expected: the imports add nothing (MIG-4).
Got: exit status 0, and both emails are stored twice.
"""

import contextlib
import sys

sys.dont_write_bytecode = True
from local_cluster import LAUNCHER, Cluster, build_previous_release, create_email, run_script, wait_until

ADDRESS = "ann@example.org"
MBOX = "From bob Mon Jan  4 10:00:00 2021\nSubject: quoted\nContent-Length: 10\n\n>From Bob\n\n"


def check_reruns(arguments):
    with Cluster(arguments.base_port, launcher=build_previous_release(), storage_node_count=1) as cluster:
        cluster.create_mailboxes(ADDRESS)
        with contextlib.closing(cluster.open_session(ADDRESS)) as session:
            session.run_command('CREATE "~old"')
            session.append_email("~old", create_email("archived"))
        mbox, backup_directory = cluster.write_file("inbox.mbox", MBOX), cluster.directory / "backup"

        def migrate_mail():
            print(cluster.run_json("mailbox", "import", ADDRESS, "--mbox", mbox))
            print(cluster.run_json("mailbox", "export", ADDRESS, "--maildir", backup_directory))

        if not arguments.control:
            migrate_mail()
        cluster.launcher = LAUNCHER
        cluster.upgrade_by_full_stop()
        wait_until(lambda: (cluster.run_json("cluster", "status").get("feature_level") or 0) >= 2, 90, "feature level 2 or later")
        if arguments.control:
            migrate_mail()
        migrate_mail()
        print(cluster.run_json("mailbox", "import", ADDRESS, "--maildir", backup_directory))
        subjects = cluster.list_subjects(ADDRESS)
        return None if subjects == {"INBOX": ["quoted"], "~old": ["archived"]} else f"the mailbox holds {subjects}"


run_script(check_reruns, 27400)
