#!/usr/bin/env python3
"""Another installation's data directory, which release 0.2.0 wrote, passes for an old copy (the rest of tools-2).

Trigger:  a trial cluster runs 0.2.0, and has more terms and entries than the later one. All directories are emptied, and
          this release creates the cluster again. storage1 then gets its directory of the trial. With --control, it
          gets an empty one.
Expected: every read shows the mail of the second cluster, and storage1 rejoins once it has an empty directory.
Got:      the trial's log wins.
"""

import argparse
import shutil
import signal
import subprocess
import sys
from pathlib import Path

sys.dont_write_bytecode = True
from cluster_harness import Cluster, log_progress, poll_until, run_main

ADDRESS = "user@example.org"


def run_scenario(arguments: argparse.Namespace) -> str | None:
    old_launcher = arguments.previous_launcher or Path(
        subprocess.check_output([".ci/build-previous-release", "0.2.0"], text=True).strip())
    with Cluster(arguments.base_port) as cluster:
        cluster.start_cluster(old_launcher)
        cluster.create_mailboxes([ADDRESS], old_launcher)
        for number in (1, 2, 3):
            cluster.stop_node(number)
            cluster.start_node(number, launcher=old_launcher)
            cluster.wait_until_healthy()
        cluster.deliver_emails(ADDRESS, "trial", 30)
        cluster.kill_nodes(1, 2, 3)
        cluster.stop_process("frontend", signal.SIGKILL)
        cluster.get_data_directory(1).rename(cluster.directory / "trial")
        for number in (2, 3):
            shutil.rmtree(cluster.get_data_directory(number))

        cluster.start_cluster()
        cluster.create_mailboxes([ADDRESS])
        expected = cluster.deliver_emails(ADDRESS, "production", 3)
        cluster.stop_node(1)
        shutil.rmtree(cluster.get_data_directory(1))
        if not arguments.control:
            (cluster.directory / "trial").rename(cluster.get_data_directory(1))
        cluster.start_node(1)

        def find_wrong_inbox() -> str | None:
            inbox = cluster.try_read_inbox(ADDRESS)
            return f"INBOX is {inbox}" if inbox is not None and set(inbox.values()) != expected else None

        if violation := poll_until(find_wrong_inbox, 30):
            return violation
        log_progress(cluster.describe_status(2))
        if not arguments.control and "another installation" not in cluster.describe_status(2):
            return f"the status does not name the directory: {cluster.describe_status(2)}"
        return find_wrong_inbox() if cluster.replace_disk(1) else "storage1 does not rejoin with an empty directory"


if __name__ == "__main__":
    run_main(run_scenario, __doc__, 22600, lambda parser: parser.add_argument(
        "--previous-launcher", type=Path, help="bin/mailrewind of release 0.2.0; by default it is built"))
