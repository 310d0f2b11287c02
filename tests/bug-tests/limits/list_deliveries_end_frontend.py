#!/usr/bin/env python3
"""Small emails to many recipients end a front-end with OutOfMemoryError while their shards are unavailable (LIM-4).

Trigger: 1,000 SMTP connections (the limit for one client) each name 128 mailboxes and send an email of 16,000 bytes.
Two storage nodes pause for a few seconds, and the senders end their data. The front-end, with 1 GiB of heap, copies each
email once per recipient, without a reservation, and keeps the copies while it waits for the shards.
Expected: "Sending it to its shard" reserves memory, and the senders get 451 or a closed connection.
Got: the front-end exits with OutOfMemoryError.
Control: each email has 8 recipients.
"""

import argparse
import contextlib
import os
import resource
import signal
import socket
import sys
import time
from collections import Counter
from typing import BinaryIO

sys.dont_write_bytecode = True
from harness import HOST, Cluster, SetupError, run_check

CONNECTION_COUNT = 1000
BODY = (b"x" * 78 + b"\r\n") * 200


def start_transaction(port: int, recipients: list[str], index: int) -> tuple[socket.socket, BinaryIO]:
    """Sends everything but the end of the data."""
    connection = socket.create_connection((HOST, port), 60)
    reader = connection.makefile("rb")
    commands = ["EHLO list.example.net", "MAIL FROM:<list@example.net>", *(f"RCPT TO:<{name}>" for name in recipients)]
    connection.sendall("".join(f"{command}\r\n" for command in [*commands, "DATA"]).encode())
    while not (line := reader.readline()).startswith(b"354"):
        if not line.startswith(b"2"):
            raise SetupError(f"transaction {index} got the reply {line!r}")
    connection.sendall(b"Received: from list\r\nMessage-ID: <%d@example.net>\r\n\r\n" % index + BODY)
    return connection, reader


def check(arguments: argparse.Namespace) -> tuple[bool, str]:
    _, max_file_count = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (max_file_count, max_file_count))
    recipients = [f"member{index}@example.com" for index in range(8 if arguments.control else 128)]
    with Cluster(arguments.base_port, shard_count=2) as cluster:
        cluster.create_mailboxes(recipients)
        port = cluster.frontend["smtp_port"]
        transactions = [start_transaction(port, recipients, index) for index in range(CONNECTION_COUNT)]
        paused_pids = [cluster.nodes[name]["pid"] for name in ("storage1", "storage2")]
        replies: Counter[str] = Counter()
        try:
            for pid in paused_pids:
                os.kill(pid, signal.SIGSTOP)
            for connection, _ in transactions:
                with contextlib.suppress(OSError):
                    connection.sendall(b".\r\n")
            for _, reader in transactions:
                try:
                    replies[reader.readline()[:3].decode() or "closed"] += 1
                except OSError:
                    replies["closed"] += 1
        finally:
            for pid in paused_pids:
                os.kill(pid, signal.SIGCONT)
        time.sleep(3)
        exited_nodes = cluster.list_exited_nodes()
        return bool(exited_nodes), f"replies: {dict(replies)}; exited nodes: {exited_nodes}"


run_check(check, 28600)
