#!/usr/bin/env python3
"""Input that arrives in one-byte TLS records fills a front-end's heap outside the memory budget (LIM-4). Needs jcmd.

Trigger: 300 sessions of one mailbox each fetch a large email without reading it, and send 65,000 bytes of their
next command, one byte per TLS record. The input queue counts 64 KiB, but keeps two objects per record: 6 MB.
Expected: a client that blocks output holds 192 KiB and its fixed buffers, so the live heap stays within the budget.
Got: over 900 MiB of the front-end's 1 GiB are live, and it spends its time in garbage collection.
Control: the bytes are sent in full records.
"""

import argparse
import contextlib
import socket
import ssl
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

sys.dont_write_bytecode = True
from harness import HOST, PASSWORD, Cluster, SetupError, run_check, wait_until

ADDRESS = "user@example.com"
SESSION_COUNT = 300
INPUT_BYTES = 65_000
MAX_LIVE_HEAP_MIB = 600


def prepare_session(port: int, context: ssl.SSLContext, record_bytes: int) -> tuple[socket.socket, bytes]:
    """Logs in. Returns the connection, and the unsent records of the FETCH and of the input after it."""
    connection = socket.socket()
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
    connection.settimeout(30)
    connection.connect((HOST, port))
    incoming, outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
    tls = context.wrap_bio(incoming, outgoing, server_hostname="localhost")
    response = b""
    commands = f'a LOGIN {ADDRESS} "{PASSWORD}"\r\nb EXAMINE INBOX\r\n'.encode()
    while b"b OK" not in response:
        try:
            if commands:
                tls.write(commands)
                commands = b""
            response += tls.read()
        except ssl.SSLWantReadError:
            connection.sendall(outgoing.read())
            if not (received := connection.recv(4096)):
                raise SetupError(f"the connection closed after {response[-200:]!r}") from None
            incoming.write(received)
    tls.write(b"c FETCH 1 BODY.PEEK[]\r\n")
    record = b"x" * record_bytes
    for _ in range(INPUT_BYTES // record_bytes):
        tls.write(record)
    return connection, outgoing.read()


def check(arguments: argparse.Namespace) -> tuple[bool, str]:
    with Cluster(arguments.base_port, shard_count=1, options=["--tls"]) as cluster:
        cluster.run_json("mailbox", "create", "--passwd-file", cluster.write_file("passwd", f"{ADDRESS}:{{PLAIN}}{PASSWORD}\n"))
        reply = cluster.send_email([ADDRESS], b"Subject: report\r\n\r\n" + (b"x" * 70 + b"\r\n") * 100_000)
        if not reply.startswith("250"):
            raise SetupError(f"the delivery got {reply!r}")
        context = ssl.create_default_context(cafile=cluster.directory / "tls/ca.crt")
        record_bytes = 13_000 if arguments.control else 1
        sessions = [prepare_session(cluster.frontend["imaps_port"], context, record_bytes) for _ in range(SESSION_COUNT)]

        def send_records(session: tuple[socket.socket, bytes]) -> None:
            with contextlib.suppress(OSError):
                session[0].sendall(session[1])

        with ThreadPoolExecutor(SESSION_COUNT) as executor:
            for session in sessions:
                executor.submit(send_records, session)
                # A burst of fetches would be refused as an overload.
                time.sleep(0.08)
        if exited_nodes := wait_until(cluster.list_exited_nodes, 15):
            return True, f"exited nodes: {exited_nodes}"
        command = ["jcmd", str(cluster.frontend["pid"]), "GC.class_histogram"]
        live_mib = int(subprocess.run(command, capture_output=True, text=True, check=True).stdout.split()[-1]) >> 20
        return live_mib > MAX_LIVE_HEAP_MIB, f"the front-end retains {live_mib} MiB; its whole memory budget is 409 MiB"


run_check(check, 28600)
