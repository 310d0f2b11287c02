#!/usr/bin/env python3
"""Wrong passwords for one login are not throttled if each comes from another client address.

Trigger: 60 logins with a wrong password, from 60 loopback addresses. The control sends them from one.
Expected: some are refused with [UNAVAILABLE] before their password is checked. Got: all 60 are checked.
"""

import concurrent.futures
import socket
import sys

sys.dont_write_bytecode = True
from harness import HOST, Cluster, run_script

ADDRESS = "user@example.com"
LOGIN_COUNT = 60


def check_behaviour(cluster: Cluster, control: bool) -> str | None:
    cluster.create_mailboxes(ADDRESS)
    port = cluster.get_frontend()["imap_port"]

    def log_in(index: int) -> bytes:
        source_address = f"127.0.0.{2 if control else 2 + index}"
        with socket.create_connection((HOST, port), 120, (source_address, 0)) as connection, connection.makefile("rb") as reader:
            reader.readline()
            connection.sendall(f"a LOGIN {ADDRESS} wrong-{index}\r\n".encode())
            return reader.readline()

    with concurrent.futures.ThreadPoolExecutor(20) as executor:
        checked_count = sum(b"AUTHENTICATIONFAILED" in reply for reply in executor.map(log_in, range(LOGIN_COUNT)))
    return f"all {LOGIN_COUNT} passwords were checked" if checked_count == LOGIN_COUNT else None


run_script(check_behaviour, 25200)
