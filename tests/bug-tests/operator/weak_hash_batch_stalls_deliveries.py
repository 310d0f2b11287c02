#!/usr/bin/env python3
"""Deliveries to other mailboxes time out while POST /mailboxes wraps a batch of weak hashes.

Trigger: no undo and no fault. One request creates 10,000 mailboxes with SSHA hashes. Meanwhile, an existing mailbox gets
pairs of concurrent emails with one Message-ID, as from a list and its author, under a filter with a `duplicate` test.
The control creates the mailboxes with `mailbox create`, which computes the same hashes on the same CPUs in its own process.
Expected: each delivery gets 250.
Got: one of a pair times out. The hashing occupies the node's common ForkJoinPool, which also runs a delivery's second attempt.
"""

import argparse
import base64
import concurrent.futures
import hashlib
import os
import smtplib
import sys
import threading
import time

sys.dont_write_bytecode = True
from local_cluster import HOST, PASSWORD, Cluster, SetupError, create_email, run_script

ADDRESS = "ann@example.org"
BATCH_MAILBOX_COUNT = 10_000
CPU_COUNT = 4
DURATION_SECONDS = 30
MAX_FAILURE_COUNT = 2


def create_ssha_field() -> str:
    salt = os.urandom(8)
    return "{SSHA}" + base64.b64encode(hashlib.sha1(PASSWORD.encode() + salt).digest() + salt).decode()


def deliver_pair(port: int) -> list[str]:
    """Returns a description of each failed delivery."""
    barrier = threading.Barrier(2, timeout=30)
    email = create_email(f"email-{time.time_ns()}")

    def deliver_email(sender: str) -> str | None:
        with smtplib.SMTP(HOST, port, "client.example.net", timeout=60) as client:
            client.ehlo()
            client.mail(sender)
            client.rcpt(ADDRESS)
            client.docmd("DATA")
            barrier.wait()
            start_time = time.monotonic()
            try:
                client.send(f"Sender: {sender}\r\n".encode() + email + b".\r\n")
                code, text = client.getreply()
            except smtplib.SMTPServerDisconnected:
                code, text = None, "connection closed"
            return None if code == 250 else f"{code} {text} after {time.monotonic() - start_time:.1f} s"

    with concurrent.futures.ThreadPoolExecutor(2) as executor:
        return list(filter(None, executor.map(deliver_email, ["author@example.net", "list@example.net"])))


def check_deliveries(arguments: argparse.Namespace) -> str | None:
    # The nodes inherit the affinity, so the batch outlasts DURATION_SECONDS on a large machine too.
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[-CPU_COUNT:])
    mailboxes = [{"address": f"user{index}@example.com", "password": create_ssha_field()} for index in range(BATCH_MAILBOX_COUNT)]
    with concurrent.futures.ThreadPoolExecutor(1) as executor, Cluster(arguments.base_port, storage_node_count=1, shard_count=1) as cluster:
        cluster.create_mailboxes(ADDRESS)
        cluster.set_filter('require ["duplicate", "fileinto"];\nif duplicate { fileinto "Trash"; }\n')
        for _ in range(10):
            if failures := deliver_pair(arguments.base_port + 1):
                raise SetupError(f"a delivery failed before the batch: {failures}")
        process = None
        if arguments.control:
            lines = "".join(f"{mailbox['address']}:{mailbox['password']}\n" for mailbox in mailboxes)
            process = cluster.start_command("mailbox", "create", "--passwd-file", cluster.write_file("batch", lines))
            batch = executor.submit(process.communicate)
        else:
            batch = executor.submit(cluster.send_request, "POST", "/mailboxes", {"mailboxes": mailboxes}, timeout=900)
        try:
            pair_count = 0
            deadline = time.monotonic() + DURATION_SECONDS
            while time.monotonic() < deadline:
                failures += deliver_pair(arguments.base_port + 1)
                pair_count += 1
                time.sleep(0.5)
            if batch.done() and not failures:
                raise SetupError(f"the batch ended within {DURATION_SECONDS} s: {batch.result()}")
        finally:
            if process:
                process.kill()
        print(f"{pair_count} pairs, failures: {failures}")
        return f"{len(failures)} deliveries of {pair_count} pairs failed" if len(failures) > MAX_FAILURE_COUNT else None


if __name__ == "__main__":
    run_script(check_deliveries, 27400)
