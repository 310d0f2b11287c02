#!/usr/bin/env python3
"""The topology of an abandoned forced recovery outranks that of the resumed coordinator (topology-2).

Trigger:  all groups are recovered by force from storage3, which then stops. The other nodes resume, storage4 is added, and storage3
          is drained. It returns, and its conflicting replicas are discarded. The coordinator's leader restarts.
          With --control, the other nodes are recovered by force instead of resumed.
Expected: the cluster becomes healthy, and every node lists storage4.
Got:      storage3 keeps its own topology, and waits for replicas that are no longer placed on it.
"""

import argparse
import sys
import time

sys.dont_write_bytecode = True
from cluster_harness import Cluster, poll_until, run_main, wait_until

ADDRESS = "user@example.org"


def list_unhealthy_nodes(cluster: Cluster) -> list[int]:
    """Returns the numbers of the nodes that do not report a healthy cluster with replicas on storage4."""
    return [number for number in cluster.list_running_nodes() if not cluster.is_healthy(number) or not any(
        node["name"] == "storage4" and node["replicas"] for node in cluster.get_status(number).get("nodes", []))]


def run_scenario(arguments: argparse.Namespace) -> str | None:
    with Cluster(arguments.base_port) as cluster:
        cluster.start_cluster()
        cluster.create_mailboxes([ADDRESS])
        cluster.deliver_email(ADDRESS, "shared")
        time.sleep(1)
        cluster.kill_nodes(1, 2)
        cluster.force_recovery(3)
        cluster.deliver_email(ADDRESS, "abandoned")
        cluster.kill_nodes(3)
        for number in (1, 2):
            cluster.start_node(number)
        cluster.wait_until_leaderless(1, 2)
        if arguments.control:
            cluster.run_command("cluster", "force-recover", "--accept-data-loss")
        else:
            cluster.resume_cluster()
        cluster.add_node(4)
        cluster.run_command("cluster", "drain-node", "storage3")
        cluster.wait_until_healthy()
        cluster.start_node(3)
        wait_until(lambda: any(text in cluster.describe_status() for text in ("shard 0: its history conflicts", "shards/kept")),
                   60, "storage3 to report its conflict")
        cluster.run_command("cluster", "force-recover", "--accept-data-loss")
        time.sleep(5)
        leader = int(cluster.get_status()["coordinator_leader"].removeprefix("storage"))
        cluster.kill_nodes(leader)
        cluster.start_node(leader)
        if poll_until(lambda: not list_unhealthy_nodes(cluster), 40, 1):
            return None
        return f"nodes {list_unhealthy_nodes(cluster)} report no healthy cluster with storage4: {cluster.describe_status()}"


if __name__ == "__main__":
    run_main(run_scenario, __doc__, 22400)
