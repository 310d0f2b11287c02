#!/usr/bin/env python3
"""A stalled spool disk delays the SMTP connections that share an event loop with a large email (LIM-5).

Trigger: strace delays the front-end's removal of a new spool file's name by 3 s, while a 1 MB email arrives.
Expected: NOOP on the other connections is answered at once. Got: some wait for the disk.
Control: a small email, which stays in the heap. Needs strace.
"""

import socket
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

sys.dont_write_bytecode = True
from harness import HOST, Cluster, SetupError, run_check

ADDRESS = "user@example.com"
DELAY_SECONDS = 3


def measure_noop_seconds(connection):
    start_time = time.monotonic()
    connection.sendall(b"NOOP\r\n")
    connection.recv(1000)
    return time.monotonic() - start_time


def check(arguments):
    content = b"Subject: a\r\n\r\n" + (b"a" * 998 + b"\r\n") * (1 if arguments.control else 1000)
    with Cluster(arguments.base_port, shard_count=1) as cluster:
        cluster.create_mailboxes([ADDRESS])
        connections = [socket.create_connection((HOST, cluster.frontend["smtp_port"]), 60) for _ in range(16)]
        for connection in connections:
            connection.recv(1000)
        command = ["strace", "-f", "-o", "/dev/null", "-e", "trace=unlink,unlinkat", "-p", str(cluster.frontend["pid"])]
        command += ["-e", f"inject=unlink,unlinkat:delay_enter={DELAY_SECONDS * 10**6}"]
        with subprocess.Popen(command, stderr=subprocess.PIPE) as tracer, ThreadPoolExecutor(1) as executor:
            try:
                if b"attached" not in tracer.stderr.readline():
                    raise SetupError("strace did not attach")
                delivery = executor.submit(cluster.send_email, [ADDRESS], content)
                max_seconds = 0
                while not delivery.done():
                    max_seconds = max(max_seconds, *map(measure_noop_seconds, connections))
            finally:
                tracer.terminate()
        return max_seconds > DELAY_SECONDS - 1, f"the slowest NOOP took {max_seconds:.1f} s"


run_check(check, 28200)
