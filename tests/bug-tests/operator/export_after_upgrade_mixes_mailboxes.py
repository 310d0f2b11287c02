#!/usr/bin/env python3
"""An export accepts another mailbox's directory after an upgrade that ended while a storage node was down.

Trigger: storage3 of a 0.1.0 cluster stops, and the others reach feature level 4 without it. The cluster then has no
installation id. Two mailboxes are exported into one directory. With --control, storage3 is upgraded too.
Expected (MIG-5, docs/guide/backup.md): the second export is refused.
Got: it exits with 0, and a restore of the first mailbox gives that user the second user's mail.
"""

import argparse
import sys

sys.dont_write_bytecode = True
from local_cluster import LAUNCHER, Cluster, build_previous_release, create_email, run_script, wait_until

ADDRESS = "ann@example.org"
OTHER_ADDRESS = "bob@example.org"


def check_export(arguments: argparse.Namespace) -> str | None:
    with Cluster(arguments.base_port, launcher=build_previous_release()) as cluster:
        cluster.create_mailboxes(ADDRESS, OTHER_ADDRESS)
        cluster.deliver_emails(ADDRESS, create_email("for-ann"))
        cluster.deliver_emails(OTHER_ADDRESS, create_email("only-for-bob"))
        cluster.launcher = LAUNCHER
        cluster.run_json("cluster", "down")
        if arguments.control:
            cluster.start_nodes()
        else:
            cluster.start_without_storage3()
        wait_until(lambda: cluster.run_json("cluster", "status")["feature_level"] >= 4, 120, "feature level 4", interval=2)
        if arguments.control:
            wait_until(lambda: cluster.run_json("cluster", "status")["installation_id"], 30, "the installation id")
        backup_directory = cluster.directory / "backup"
        cluster.run_json("mailbox", "export", ADDRESS, "--maildir", backup_directory)
        if cluster.run_command("mailbox", "export", OTHER_ADDRESS, "--maildir", backup_directory)[0]:
            return None
        cluster.run_json("mailbox", "import", ADDRESS, "--maildir", backup_directory)
        return f"the second export exited with 0, and the restored {ADDRESS} holds {cluster.list_subjects(ADDRESS)}"


run_script(check_export, 27400)
