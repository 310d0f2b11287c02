#!/usr/bin/env python3
"""MailrewindDeliveriesDeferred counts no delivery that a full spool defers. Needs `unshare` with a mount namespace.

Trigger: the front-end's spool directory has no free space, and five emails of 10 MB arrive. With --control, it has space.
Expected (MON-4): the alert's numerator counts deliveries that fail temporarily "at RCPT or later".
Got: all five get 452, and the numerator stays 0.
"""

import argparse
import contextlib
import os
import smtplib
import subprocess
import sys

sys.dont_write_bytecode = True
from local_cluster import Cluster, create_email, run_script, sum_alert_metrics

ADDRESS = "ann@example.org"
NAMESPACE_VARIABLE = "MAILREWIND_TEST_MOUNT_NAMESPACE"
FRONTEND_ADMIN_PORT_OFFSET = 3
ATTEMPT_COUNT = 5
BODY = ("x" * 998 + "\r\n") * 10_000


def check_alert(arguments: argparse.Namespace) -> str | None:
    with Cluster(arguments.base_port, storage_node_count=1) as cluster:
        cluster.create_mailboxes(ADDRESS)
        spool_directory = cluster.cluster_directory / "data" / "frontend1" / "spool"
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=64m", "tmpfs", spool_directory], check=True)
        deferred_count = 0
        try:
            if not arguments.control:
                with contextlib.suppress(OSError):
                    (spool_directory / "filler").write_bytes(bytes(65 << 20))
            for index in range(ATTEMPT_COUNT):
                try:
                    cluster.deliver_emails(ADDRESS, create_email(f"large-{index}", BODY))
                except smtplib.SMTPException as error:
                    print(repr(error))
                    deferred_count += 1
        finally:
            subprocess.run(["umount", "--lazy", spool_directory])
        metrics = cluster.get_metrics(arguments.base_port + FRONTEND_ADMIN_PORT_OFFSET)
        counted = sum_alert_metrics("MailrewindDeliveriesDeferred", metrics)
        if (deferred_count > 0) != (counted > 0):
            return f"{deferred_count} of {ATTEMPT_COUNT} deliveries were deferred, and the alert counts {counted}"
        return None


if NAMESPACE_VARIABLE not in os.environ:
    os.environ[NAMESPACE_VARIABLE] = "1"
    os.execvp("unshare", ["unshare", "--map-root-user", "--mount", sys.executable, *sys.argv])
run_script(check_alert, 27800)
