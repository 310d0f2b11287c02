#!/usr/bin/env python3
"""`cluster add-node` accepts an address that the node does not advertise, and status calls the result up and healthy.

Trigger: storage4 advertises its IP address, but is added by its host name, and storage1 is drained. With --control, the addresses are equal.
Expected (MON-1, REP-12): the command is refused, or `cluster status` names the mismatch.
Got: status lists storage4 as up, with no problem or warning. It never gets a replica, so the drain never ends.
"""

import argparse
import contextlib
import sys

sys.dont_write_bytecode = True
from local_cluster import HOST, Cluster, SetupError, run_script, wait_until

DRAIN_TIMEOUT_SECONDS = 45


def check_added_node(arguments: argparse.Namespace) -> str | None:
    with Cluster(arguments.base_port, shard_count=2) as cluster:
        # Unlike the command on a local cluster, the API's removal leaves the node running.
        cluster.run_json("cluster", "add-node", "storage4")
        cluster.run_json("cluster", "drain-node", "storage4")
        if (response := cluster.send_request("DELETE", "/cluster/nodes/storage4"))[0] != 200:
            raise SetupError(f"storage4 was not removed: {response}")
        name, host = "storage4", HOST if arguments.control else "localhost"
        exit_status, result = cluster.run_command("cluster", "add-node", name, "--address", f"{host}:{arguments.base_port + 106}")
        if exit_status != 0:
            if arguments.control or "storage4" not in str(result):
                raise SetupError(f"add-node failed: {result}")
            return None
        if cluster.run_command("cluster", "drain-node", "storage1", "--no-wait")[0] != 0:
            raise SetupError("the drain of storage1 was refused")

        def is_drained_or_diagnosed() -> bool:
            status = cluster.send_request("GET", "/cluster")[1]
            return status["nodes"][0]["replicas"] == 0 or (not arguments.control and name in str(status["problems"] + status["warnings"]))

        with contextlib.suppress(SetupError):
            wait_until(is_drained_or_diagnosed, DRAIN_TIMEOUT_SECONDS, "the drain", interval=1)
            return None
        status = cluster.run_json("cluster", "status")
        nodes = [(node["name"], node["state"], node.get("replicas")) for node in status["nodes"]]
        return f"after {DRAIN_TIMEOUT_SECONDS} s: healthy {status['healthy']}, problems {status['problems']}, warnings {status['warnings']}, {nodes}"


run_script(check_added_node, 27400)
