#!/usr/bin/env python3
"""`cluster add-node --zone` is acknowledged and then reverted if the node is one of `cluster.storage_nodes`.

Trigger: the initial node storage1 of rack1 is retired, moves to rack2 and is added again with `--zone rack2` and the unchanged
`cluster` section, as docs/guide/scaling.md says. Then storage4 of rack1 is drained. With --control, a new node is added instead.
Expected (REP-12, MON-2): the node is in rack2, and `cluster status` warns that rack2 holds two replicas of each group.
Got: its heartbeat restores rack1. Status has no warning, although the loss of rack2 stops every shard.
"""

import argparse
import re
import sys

sys.dont_write_bytecode = True
from local_cluster import HOST, Cluster, SetupError, run_script


def check_zone(arguments: argparse.Namespace) -> str | None:
    with Cluster(arguments.base_port, "--no-start", shard_count=2) as cluster:
        for path in (cluster.cluster_directory / "config").glob("*.yaml"):
            path.write_text(re.sub(r"(?m)^( *)- name: storage(\d)$", r"\g<0>\n\1  zone: rack\2", path.read_text()))
        if "rack3" not in str(cluster.run_json("cluster", "up")):
            raise SetupError("the initial nodes have no zones")
        cluster.run_json("cluster", "add-node", "storage4", "--zone", "rack1")
        cluster.run_json("cluster", "drain-node", "storage1")
        # Unlike the command on a local cluster, the API leaves the node running.
        if (response := cluster.send_request("DELETE", "/cluster/nodes/storage1", port=cluster.get_admin_port(2)))[0] != 200:
            raise SetupError(f"storage1 was not removed: {response}")
        name, *options = ("storage5",) if arguments.control else ("storage1", "--address", f"{HOST}:{arguments.base_port + 100}")
        exit_status, result = cluster.run_command("cluster", "add-node", name, *options, "--zone", "rack2")
        if exit_status != 0:
            if "zone" not in str(result):
                raise SetupError(f"add-node failed: {result}")
            return None
        cluster.run_json("cluster", "drain-node", "storage4")
        status = cluster.run_json("cluster", "status")
        zone = next(node["zone"] for node in status["nodes"] if node["name"] == name)
        if any("rack2" in warning for warning in status["warnings"]):
            return None
        return f"{name} was added to rack2, but status has the zone {zone} and the warnings {status['warnings']}"


run_script(check_zone, 27400)
