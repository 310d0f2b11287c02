#!/usr/bin/env python3
"""A local cluster that has shrunk to another storage node cannot grow after that node loses its topology file (epoch2-1).

Trigger: storage2 replaces storage1 as the only storage node, and its topology file is deleted during a stop. The control keeps the file.
Expected: the cluster keeps its id, so that further nodes can join.
Got: storage2 computes a new cluster id, and ignores the coordinator's topology.
"""

import sys

sys.dont_write_bytecode = True
from local_cluster import LocalCluster, run_reproduction
from vault_backup import run_checked, run_json


def reproduce(options) -> str | None:
    cluster = LocalCluster(options.base_port, ("--frontends", 1, "--heap", "512m"), storage_node_count=1, shard_count=2)
    try:
        for arguments in (("up", *cluster.options), ("add-node",), ("drain-node", "storage1"), ("remove-node", "storage1"), ("down",)):
            run_checked(cluster, "cluster", *arguments)
        if not options.control:
            (cluster.directory / "data/storage2/cluster/topology.pb").unlink()
        run_checked(cluster, "cluster", "up")
        run_checked(cluster, "cluster", "add-node")
        result = cluster.run_command("cluster", "add-node")
        problems = run_json(cluster, "cluster", "status")["problems"]
        return None if result.returncode == 0 else f"the second `cluster add-node` exited with {result.returncode}; the problems are {problems}"
    finally:
        cluster.run_command("cluster", "down")
        cluster.__exit__()


run_reproduction(__doc__, reproduce)
