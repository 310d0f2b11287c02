#!/usr/bin/env python3
"""One client can try a common password on any number of logins.

Trigger: 300 logins, each with another address and the same wrong password. The control tries 300 passwords on one address.
Expected: some are refused with [UNAVAILABLE] before their password is checked. Got: all 300 are checked.
"""

import concurrent.futures
import socket
import sys

sys.dont_write_bytecode = True
from harness import HOST, Cluster, run_script

LOGIN_COUNT = 300


def check_behaviour(cluster: Cluster, control: bool) -> str | None:
    port = cluster.get_frontend()["imap_port"]

    def log_in(index: int) -> bytes:
        credentials = f"user@example.com wrong-{index}" if control else f"user{index}@example.com wrong"
        with socket.create_connection((HOST, port), 120) as connection, connection.makefile("rb") as reader:
            reader.readline()
            connection.sendall(f"a LOGIN {credentials}\r\n".encode())
            return reader.readline()

    cluster.create_mailboxes("user@example.com")
    with concurrent.futures.ThreadPoolExecutor(20) as executor:
        checked_count = sum(b"AUTHENTICATIONFAILED" in reply for reply in executor.map(log_in, range(LOGIN_COUNT)))
    return f"all {LOGIN_COUNT} passwords were checked" if checked_count == LOGIN_COUNT else None


run_script(check_behaviour, 25200)
