#!/usr/bin/env python3
"""After a demotion, the return of that replica does not make up for a second failure (the rest of known item H10).

Trigger:  storage3 is down for 15 s. storage2 is killed, and storage3 starts again. With --control, storage2 keeps running.
Expected: the shard accepts mail within 20 s.
Got:      it waits for storage2.
"""

import argparse
import sys
import time

sys.dont_write_bytecode = True
from cluster_harness import Cluster, poll_until, run_main

ADDRESS = "user@example.org"


def run_scenario(arguments: argparse.Namespace) -> str | None:
    with Cluster(arguments.base_port) as cluster:
        cluster.start_cluster()
        cluster.create_mailboxes([ADDRESS])
        cluster.kill_nodes(3)
        time.sleep(15)
        if not arguments.control:
            cluster.kill_nodes(2)
        cluster.start_node(3)
        if poll_until(lambda: cluster.try_deliver(ADDRESS, "after-return") == 250, 20, 1):
            return None
        return f"no email is accepted for 20 s: {cluster.describe_status()}"


if __name__ == "__main__":
    run_main(run_scenario, __doc__, 22600)
