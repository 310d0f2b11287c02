#!/usr/bin/env python3
"""Emptied initial nodes that the running cluster cannot reach create a second cluster (the rest of replication-10).

Trigger:  all three initial nodes are replaced. They start again with empty directories and their unchanged configuration,
          while their replacements are frozen. With --control, those keep running.
Expected: no second cluster appears.
Got:      they create one.
"""

import argparse
import shutil
import signal
import sys

sys.dont_write_bytecode = True
from cluster_harness import Cluster, poll_until, run_main, wait_until
from retired_initial_nodes_break_discovery import replace_node

INITIAL_NUMBERS = (1, 2, 3)


def run_scenario(arguments: argparse.Namespace) -> str | None:
    with Cluster(arguments.base_port) as cluster:
        cluster.start_cluster()
        for number in INITIAL_NUMBERS:
            replace_node(cluster, number, number + 3)
        for number in () if arguments.control else INITIAL_NUMBERS:
            cluster.signal_node(number + 3, signal.SIGSTOP)
        for number in INITIAL_NUMBERS:
            shutil.rmtree(cluster.get_data_directory(number))
            cluster.start_node(number)
        wait_until(lambda: all(map(cluster.get_readiness, INITIAL_NUMBERS)), 90, "the emptied nodes to start")
        if poll_until(lambda: cluster.get_status(1).get("coordinator_leader") in ("storage1", "storage2", "storage3"), 30):
            return "the emptied nodes run a second cluster"
        return None


if __name__ == "__main__":
    run_main(run_scenario, __doc__, 22900)
