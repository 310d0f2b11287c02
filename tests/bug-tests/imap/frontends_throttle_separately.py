#!/usr/bin/env python3
"""Each front-end throttles wrong passwords by itself (S2).

Trigger: one password is tried on 100 logins, and then on 100 others through a second front-end. The control uses the first again.
Expected: the second round finds the limit of 30 failures used up. Got: it has 30 more.
"""

import sys

sys.dont_write_bytecode = True
from harness import Cluster, run_script
from password_guesses import count_checked_guesses

FREE_FAILURE_COUNT = 30


def check_behaviour(cluster: Cluster, control: bool) -> str | None:
    checked_counts = [
        count_checked_guesses(
            cluster.get_frontend(frontend_index)["imap_port"], [f"{prefix}{index}@example.com wrong" for index in range(100)]
        )
        for prefix, frontend_index in (("first", 0), ("second", 0 if control else 1))
    ]
    return f"the rounds had {checked_counts} checked guesses" if checked_counts[1] >= FREE_FAILURE_COUNT else None


run_script(check_behaviour, 25200)
