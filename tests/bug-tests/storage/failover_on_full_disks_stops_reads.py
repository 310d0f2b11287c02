#!/usr/bin/env python3
"""Reads stop if the leader changes while no replica has the disk space to apply an entry (full-disk). Needs root.

Trigger: while mail is being delivered, the free space of the three storage nodes drops to zero at once. The leader is then killed.
Expected: reads of existing mail continue (STO-6).
Got: the new leader cannot apply the last delivery, and serves nothing until space is freed.
Control: the leader keeps running.
"""

import contextlib
import random
import sys
import threading
import time

sys.dont_write_bytecode = True
from harness import (Cluster, RefusalError, build_email, enter_mount_namespace, generate_incompressible_body, log_progress,
                     mount_node_disks, run_script, set_free_space, wait_until)

ADDRESS = "user@example.com"
READ_TIMEOUT = 45
SENDER_COUNT = 4


def deliver_until_stopped(cluster, stop_event):
    body = generate_incompressible_body(random.Random(1), 30_000)
    while not stop_event.wait(0.01):
        with contextlib.suppress(OSError, RefusalError):
            cluster.send_email([ADDRESS], build_email(f"load{time.monotonic_ns()}", body))


def try_read_first_message(cluster):
    with contextlib.suppress(OSError, RefusalError), cluster.open_session(ADDRESS) as session:
        session.execute_command("EXAMINE INBOX")
        return session.execute_command("UID FETCH 1 BODY.PEEK[]")[0][1]
    return None


def check(arguments):
    enter_mount_namespace()
    with Cluster(arguments.base_port, "--set", "storage.log_size=256MiB", before_start=mount_node_disks) as cluster:
        cluster.create_mailboxes([ADDRESS])
        cluster.send_email([ADDRESS], build_email("first", b"text\r\n"))
        expected = wait_until(lambda: try_read_first_message(cluster), 30, "the first message")
        stop_event = threading.Event()
        for _ in range(SENDER_COUNT):
            threading.Thread(target=deliver_until_stopped, args=(cluster, stop_event), daemon=True).start()
        time.sleep(5)
        for name in cluster.list_storage_nodes():
            set_free_space(cluster, name, 0)
        time.sleep(3)
        stop_event.set()
        log_progress(f"problems: {cluster.get_status().get('problems')}")
        if not arguments.control:
            cluster.kill_node(cluster.find_leader())
        deadline = time.monotonic() + READ_TIMEOUT
        while try_read_first_message(cluster) != expected:
            if time.monotonic() > deadline:
                return f"existing mail is unreadable for {READ_TIMEOUT} s: {cluster.get_status().get('problems')}"
            time.sleep(1)
        return None


run_script(check, 23800, __doc__)
