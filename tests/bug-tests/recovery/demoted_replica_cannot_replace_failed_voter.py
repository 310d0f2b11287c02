#!/usr/bin/env python3
"""After a demotion, the return of that replica does not make up for a second failure (the rest of known item H10).

Trigger:  one of a shard's nodes is down for 15 s. A second is killed, and the first starts again. With --control, the second keeps running.
          five-nodes:  the coordinator keeps its quorum.
          three-nodes: it has the same nodes, so the operator runs `cluster resume`.
Expected: the shard accepts mail within 40 s.
Got:      it waits for the second node.
"""

import argparse
import sys
import time

sys.dont_write_bytecode = True
from cluster_harness import Cluster, poll_until, run_main, wait_until
from slow_clock_moves_rewind_to_lost_filter import ADDRESSES, list_hosts


def run_scenario(arguments: argparse.Namespace) -> str | None:
    node_count = 3 if arguments.scenario == "three-nodes" else 5
    with Cluster(arguments.base_port, node_count, shard_count=node_count) as cluster:
        cluster.start_cluster()
        cluster.create_mailboxes(ADDRESSES)
        coordinator_hosts = list_hosts(cluster, "coordinator")
        mailbox = min(cluster.run_command("mailbox", "list")[1]["mailboxes"],
                      key=lambda candidate: len(list_hosts(cluster, f"shard-{candidate['shard']}") & coordinator_hosts))
        address = mailbox["address"]
        demoted, failed, _ = sorted(list_hosts(cluster, f"shard-{mailbox['shard']}"), key=coordinator_hosts.__contains__)
        cluster.kill_nodes(demoted)
        time.sleep(15)
        if not arguments.control:
            cluster.kill_nodes(failed)
        cluster.start_node(demoted)
        if arguments.scenario == "three-nodes":
            wait_until(lambda: cluster.get_readiness(demoted) and cluster.resume_cluster(), 90, "`cluster resume`")
        if not poll_until(lambda: cluster.try_deliver(address, "after-return") == 250, 40, 1):
            return f"no email is accepted for 40 s: {cluster.describe_status()}"
        return None


if __name__ == "__main__":
    run_main(run_scenario, __doc__, 22600,
             lambda parser: parser.add_argument("--scenario", choices=("five-nodes", "three-nodes"), default="five-nodes"))
