#!/usr/bin/env python3
"""`cluster status` does not report a full spool (clients-5). Needs `unshare` with a mount namespace.

Trigger: the front-end's spool directory has no free space, and an email of 10 MB arrives. With --control, it has space.
Expected: while the front-end defers such mail, the status is unhealthy or has a new warning.
Got: the email gets 452, and for 20 s the status is healthy and has no new warning.
"""

import argparse
import contextlib
import os
import smtplib
import subprocess
import sys
import time

sys.dont_write_bytecode = True
from local_cluster import Cluster, create_email, run_script

ADDRESS = "ann@example.org"
NAMESPACE_VARIABLE = "MAILREWIND_TEST_MOUNT_NAMESPACE"
REPORT_TIMEOUT_SECONDS = 20
BODY = ("x" * 998 + "\r\n") * 10_000


def wait_for_report(cluster: Cluster, initial_warnings: list[str]) -> bool:
    deadline = time.monotonic() + REPORT_TIMEOUT_SECONDS
    while time.monotonic() < deadline:
        status = cluster.run_command("cluster", "status")[1]
        if not status["healthy"] or status["warnings"] != initial_warnings:
            print(status)
            return True
        time.sleep(3)
    return False


def check_status(arguments: argparse.Namespace) -> str | None:
    with Cluster(arguments.base_port, storage_node_count=1, shard_count=1) as cluster:
        cluster.create_mailboxes(ADDRESS)
        initial_warnings = cluster.run_json("cluster", "status")["warnings"]
        spool_directory = cluster.cluster_directory / "data" / "frontend1" / "spool"
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=64m", "tmpfs", spool_directory], check=True)
        try:
            if not arguments.control:
                with contextlib.suppress(OSError):
                    (spool_directory / "filler").write_bytes(bytes(65 << 20))
            cluster.deliver_emails(ADDRESS, create_email("large", BODY))
        except smtplib.SMTPDataError as error:
            if not wait_for_report(cluster, initial_warnings):
                return f"the delivery got {error}, and the status is healthy with the warnings {initial_warnings}"
        finally:
            subprocess.run(["umount", "--lazy", spool_directory])
        return None


if NAMESPACE_VARIABLE not in os.environ:
    os.environ[NAMESPACE_VARIABLE] = "1"
    os.execvp("unshare", ["unshare", "--map-root-user", "--mount", sys.executable, *sys.argv])
run_script(check_status, 27800)
