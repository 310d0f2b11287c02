#!/usr/bin/env python3
"""A node that is down while the feature level rises counts as another installation's when it returns (gaps-8; REP-1, UPG-1).

Trigger:  two storage nodes and the front-end of a 0.4.0 cluster are upgraded. storage3 is stopped until the level has
          risen, and then starts the new release on its own data. With --control, it starts at once.
Expected: it rejoins.
Got:      it stops its replicas, and status tells the operator to empty its data directory.
"""

import argparse
import signal
import subprocess
import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
from cluster_harness import Cluster, poll_until, run_main, wait_until


def run_scenario(arguments: argparse.Namespace) -> str | None:
    old_launcher = arguments.previous_launcher or Path(
        subprocess.check_output([".ci/build-previous-release", "0.4.0"], text=True).strip())
    with Cluster(arguments.base_port) as cluster:
        cluster.start_cluster(old_launcher)
        cluster.stop_process("frontend", signal.SIGTERM)
        cluster.start_frontend()
        for number in (1, 2):
            cluster.stop_node(number)
            cluster.start_node(number)
            wait_until(lambda: cluster.get_readiness(number) == 200 and cluster.is_healthy(), 90, f"storage{number}")
        cluster.stop_node(3)
        if not arguments.control:
            wait_until(lambda: cluster.get_status().get("feature_level") == 5, 90, "feature level 5")
            time.sleep(5)
        cluster.start_node(3)
        if poll_until(lambda: cluster.get_readiness(3) == 200 and cluster.is_healthy(), 20):
            return None
        return f"storage3 has not rejoined after 20 s: {cluster.describe_status()}"


if __name__ == "__main__":
    run_main(run_scenario, __doc__, 22900, lambda parser: parser.add_argument(
        "--previous-launcher", type=Path, help="bin/mailrewind of release 0.4.0; by default it is built"))
