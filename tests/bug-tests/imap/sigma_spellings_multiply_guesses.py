#!/usr/bin/env python3
"""Each spelling of a login's sigmas has its own limit of wrong passwords.

Trigger: one client sends 10 wrong passwords under each of the 8 spellings of a login with three sigmas. The control keeps one spelling.
Expected (docs/reference/passwords.md): after 10 failures for one login, the client gets one attempt every 2 seconds.
Got: all 80 passwords are checked at once.
"""

import itertools
import socket
import sys
import time

sys.dont_write_bytecode = True
from harness import HOST, PASSWORD, Cluster, SetupError, run_script

ADDRESS = "οδυσσέας@example.com"
SPELLINGS = ["οδυ{}{}έα{}@example.com".format(*sigmas) for sigmas in itertools.product("σς", repeat=3)]
FREE_FAILURE_COUNT = 10
FAILURE_INTERVAL_SECONDS = 2
DURATION_SECONDS = 10


def attempt_login(cluster: Cluster, login: str, password: str, source_address: str) -> str:
    with socket.create_connection((HOST, cluster.get_frontend()["imap_port"]), 30, (source_address, 0)) as connection:
        with connection.makefile("rb") as reader:
            reader.readline()
            connection.sendall(f'a LOGIN "{login}" {password}\r\n'.encode())
            return reader.readline().decode()


def check_behaviour(cluster: Cluster, control: bool) -> str | None:
    cluster.create_mailboxes(ADDRESS)
    for spelling in SPELLINGS:
        if not (reply := attempt_login(cluster, spelling, PASSWORD, HOST)).startswith("a OK"):
            raise SetupError(f"{spelling} is not a login of {ADDRESS}: {reply}")
    start_time = time.monotonic()
    checked_count = 0
    for index, spelling in enumerate(SPELLINGS * FREE_FAILURE_COUNT):
        if time.monotonic() - start_time < DURATION_SECONDS:
            checked_count += "AUTHENTICATIONFAILED" in attempt_login(cluster, ADDRESS if control else spelling, f"wrong-{index}", "127.0.0.2")
    elapsed_seconds = time.monotonic() - start_time
    summary = f"{checked_count} wrong passwords were checked in {elapsed_seconds:.1f} s"
    print(summary)
    if checked_count < FREE_FAILURE_COUNT:
        raise SetupError(f"the limit was not reached: {summary}")
    return summary if checked_count > FREE_FAILURE_COUNT + 1 + elapsed_seconds / FAILURE_INTERVAL_SECONDS else None


run_script(check_behaviour, 25200)
