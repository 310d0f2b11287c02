#!/usr/bin/env python3
"""After a restart on full disks, a shard never gets a leader, and `cluster status` says that an election is in progress.

Trigger: stop the cluster, and start it with less than half of storage.disk_reserve free on every node. Before the stop,
two followers are suspended for a moment, so that only the leader has the last delivery in its log.
With --control, the reserve stays at its default.
Expected: reads continue on a full disk (STO-6; docs/design/replication.md: "Read barriers still pass"), and a problem in the
status names its cause and next step (MON-1).
Got: the followers refuse the leader's last entry, so it never starts to lead. Logins fail for as long as the disks are
full, and the only problem is "an election is in progress".
"""

import contextlib
import os
import re
import shutil
import signal
import smtplib
import sys
import time

sys.dont_write_bytecode = True
from local_cluster import HOST, Cluster, SetupError, create_email, run_script, wait_until

ADDRESS = "ann@example.org"
RECOVERY_TIMEOUT = 120


def can_read(cluster):
    try:
        return "stored" in cluster.list_subjects(ADDRESS)["INBOX"]
    except (SetupError, OSError):
        return False


def check_reads(arguments):
    with Cluster(arguments.base_port, "--set", "storage.disk_reserve=513MiB", shard_count=1) as cluster:
        cluster.create_mailboxes(ADDRESS)
        cluster.deliver_emails(ADDRESS, create_email("stored"))
        wait_until(lambda: can_read(cluster), 30, "the first read")
        nodes = [node for node in cluster.run_json("cluster", "status")["nodes"] if node["role"] == "storage"]
        with contextlib.suppress(OSError, smtplib.SMTPException):
            client = smtplib.SMTP(HOST, arguments.base_port + 1, "client.example.net", timeout=1)
            client.ehlo()
            client.mail("sender@example.net")
            client.rcpt(ADDRESS)
            for node in nodes:
                if not node["leader_shards"]:
                    os.kill(node["pid"], signal.SIGSTOP)
            client.data(create_email("unanswered"))
        for pid in cluster.list_pids().values():
            os.kill(pid, signal.SIGKILL)
        wait_until(lambda: not cluster.list_pids(), 30, "the nodes to exit")

        reserve_bytes = 512 << 20 if arguments.control else 3 * shutil.disk_usage(cluster.directory).free
        for path in cluster.cluster_directory.rglob("storage*.yaml"):
            path.write_text(re.sub(r"disk_reserve: .*", f"disk_reserve: {reserve_bytes >> 20}MiB", path.read_text()))
        for name in [node["name"] for node in nodes] + ["frontend1"]:
            cluster.run_json("cluster", "start-node", name)
        deadline = time.monotonic() + RECOVERY_TIMEOUT
        while not can_read(cluster):
            if time.monotonic() > deadline:
                problems = cluster.run_json("cluster", "status")["problems"]
                return f"the mailbox is unreadable {RECOVERY_TIMEOUT} s after the restart; problems: {problems}"
            time.sleep(2)
        return None


run_script(check_reads, 27000)
