#!/usr/bin/env python3
"""A second restore of an export can get a lower UIDVALIDITY than the first (export-11).

Trigger:  a forced recovery moves a mailbox's UIDVALIDITY values ahead of the clock. The mailbox is exported, and imported into
          two new clusters in turn. With --control, there is no forced recovery.
Expected: each folder has a higher UIDVALIDITY after the second restore (RFC 9051, section 2.3.1.1).
Got:      about half of them have a lower one.
"""

import argparse
import re
import sys
import tempfile
import time
from pathlib import Path

sys.dont_write_bytecode = True
from cluster_harness import Cluster, run_main

ADDRESS = "user@example.org"
FOLDER_NAMES = ["INBOX", "Archive", "Drafts", "Junk", "Sent", "Trash"]


def export_mailbox(arguments: argparse.Namespace, maildir: Path) -> None:
    with Cluster(arguments.base_port) as cluster:
        cluster.start_cluster()
        cluster.create_mailboxes([ADDRESS])
        if not arguments.control:
            time.sleep(1)
            cluster.kill_nodes(1, 2)
            cluster.force_recovery(3)
        cluster.run_command("mailbox", "export", ADDRESS, "--maildir", maildir)


def restore_mailbox(base_port: int, maildir: Path) -> dict[str, int]:
    """Imports `maildir` into a new cluster, and returns the UIDVALIDITY of each folder."""
    with Cluster(base_port, initial_node_count=1) as cluster:
        cluster.start_cluster()
        cluster.create_mailboxes([ADDRESS])
        cluster.run_command("mailbox", "import", ADDRESS, "--maildir", maildir)
        with cluster.open_session(ADDRESS) as session:
            return {name: int(re.search(rb"UIDVALIDITY (\d+)", session.status(name, "(UIDVALIDITY)")[1][0])[1])
                    for name in FOLDER_NAMES}


def run_scenario(arguments: argparse.Namespace) -> str | None:
    with tempfile.TemporaryDirectory() as directory:
        maildir = Path(directory) / "export"
        export_mailbox(arguments, maildir)
        first_values, second_values = (restore_mailbox(arguments.base_port, maildir) for _ in range(2))
    lowered_count = sum(second_values[name] <= first_values[name] for name in FOLDER_NAMES)
    return f"the second restore has lowered the UIDVALIDITY of {lowered_count} folders" if lowered_count else None


if __name__ == "__main__":
    run_main(run_scenario, __doc__, 22400)
