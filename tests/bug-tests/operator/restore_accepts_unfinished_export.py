#!/usr/bin/env python3
"""An import of an export that was interrupted restores part of the mailbox, and exits with 0 without a warning.

Trigger: the first export of a mailbox is killed once it has written some of INBOX. The directory is imported into an empty mailbox.
With --control, the export finishes.
Expected (MIG-6; docs/guide/backup.md): the import lists that the backup is incomplete, and exits with 1.
Got: it exits with 0, although most of INBOX and all of Archive are missing.
"""

import argparse
import contextlib
import sys

sys.dont_write_bytecode = True
from local_cluster import Cluster, SetupError, create_email, run_script, wait_until

ADDRESS = "ann@example.org"
RESTORED_ADDRESS = "restored@example.org"
INBOX_MESSAGE_COUNT = 900


def check_restore(arguments: argparse.Namespace) -> str | None:
    with Cluster(arguments.base_port, storage_node_count=1) as cluster:
        cluster.create_mailboxes(ADDRESS, RESTORED_ADDRESS)
        cluster.deliver_emails(ADDRESS, *(create_email(f"email-{index}") for index in range(INBOX_MESSAGE_COUNT)))
        with contextlib.closing(cluster.open_session(ADDRESS)) as session:
            session.append_email("Archive", create_email("archived"))
        backup_directory = cluster.directory / "backup"
        export = cluster.start_command("mailbox", "export", ADDRESS, "--maildir", backup_directory)
        if not arguments.control:
            wait_until(lambda: any(backup_directory.glob("cur/*")), 60, "the first exported file", interval=0.002)
            export.kill()
        if (export.wait() == 0) != arguments.control:
            raise SetupError(f"the export exited with {export.returncode}")
        exit_status, result = cluster.run_command("mailbox", "import", RESTORED_ADDRESS, "--maildir", backup_directory)
        if (exit_status == 0) == arguments.control:
            return None
        return f"the import of {INBOX_MESSAGE_COUNT + 1} messages exited with {exit_status}: {result}"


run_script(check_restore, 27400)
