#!/usr/bin/env python3
"""A flood of small emails delays a front-end's other users, and is not refused (LIM-5).

Trigger: `bench overload` offers three times the capacity in deliveries of 8 KB. The control offers a tenth of it.
Expected: the light user's p99 stays below 250 ms. Got: more. The figure also depends on the machine's other load.
"""

import argparse
import re
import sys

sys.dont_write_bytecode = True
from harness import Cluster, SetupError, run_check

MAX_P99_MS = 250


def check(arguments: argparse.Namespace) -> tuple[bool, str]:
    with Cluster(arguments.base_port, processor_count=2) as cluster:
        options = ["--body-bytes", 8000, "--seconds", 5, "--load", 0.1 if arguments.control else 3]
        _, stdout, stderr = cluster.run_cli("bench", "overload", "deliveries", *options, timeout=240)
        if not (light_user := re.search(r"Light user .*?p99 (\d+) ms.*", stdout)):
            raise SetupError(f"the benchmark printed no result: {(stdout + stderr)[-500:]}")
        return int(light_user.group(1)) > MAX_P99_MS, light_user.group()


run_check(check, 28600)
