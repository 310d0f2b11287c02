#!/usr/bin/env python3
"""A local cluster never serves again after its first storage nodes have been replaced (runbook2-2).

Trigger: `cluster up --storage-nodes 1`, `cluster add-node`, `cluster drain-node storage1`, `cluster remove-node storage1`,
`cluster down` and `cluster up`. The control retires the added node instead.
Expected: `cluster up` "returns when it serves mail" (docs/reference/commands.md).
Got: the front-end's generated `cluster.storage_nodes` names only the removed node, so it never finds the cluster.
"""

import subprocess
import sys

sys.dont_write_bytecode = True
from local_cluster import LocalCluster, run_reproduction
from vault_backup import run_checked, run_json

START_TIMEOUT_SECONDS = 90


def reproduce(options) -> str | None:
    cluster = LocalCluster(options.base_port, ("--frontends", 1, "--heap", "512m"), storage_node_count=1, shard_count=2)
    retired_name = "storage2" if options.control else "storage1"
    try:
        for arguments in (("up", *cluster.options), ("add-node",), ("drain-node", retired_name), ("remove-node", retired_name), ("down",)):
            run_checked(cluster, "cluster", *arguments)
        try:
            subprocess.run([cluster.launcher, "--cluster", cluster.directory, "cluster", "up"], stdout=subprocess.DEVNULL, check=True,
                           timeout=START_TIMEOUT_SECONDS)
        except subprocess.TimeoutExpired:
            return f"`cluster up` has not returned after {START_TIMEOUT_SECONDS} s: {run_json(cluster, 'cluster', 'status')['problems']}"
        return None
    finally:
        cluster.run_command("cluster", "down")
        cluster.__exit__()


run_reproduction(__doc__, reproduce)
