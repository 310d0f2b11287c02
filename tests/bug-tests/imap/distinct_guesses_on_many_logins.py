#!/usr/bin/env python3
"""One client can try a leaked list of addresses and passwords (S2).

Trigger: 300 logins, each with another address and another wrong password. The control tries 300 passwords on one address.
Expected: some are refused with [UNAVAILABLE] before their password is checked. Got: all 300 are checked.
"""

import sys

sys.dont_write_bytecode = True
from harness import Cluster, run_script
from password_guesses import count_checked_guesses

LOGIN_COUNT = 300


def check_behaviour(cluster: Cluster, control: bool) -> str | None:
    cluster.create_mailboxes("user0@example.com")
    credentials = [f"user{0 if control else index}@example.com wrong-{index}" for index in range(LOGIN_COUNT)]
    checked_count = count_checked_guesses(cluster.get_frontend()["imap_port"], credentials)
    return f"all {LOGIN_COUNT} passwords were checked" if checked_count == LOGIN_COUNT else None


run_script(check_behaviour, 25200)
