#!/usr/bin/env python3
"""One dead front-end holds the feature level back, so no undo can start until an operator removes it.

Trigger: frontend2 of a 0.4.0 cluster stops for good, and the other nodes are upgraded. The control upgrades it too.
Expected: an undo can start. Got: it is refused, until `cluster remove-node frontend2`.
"""

import sys

sys.dont_write_bytecode = True
from local_cluster import LAUNCHER, Cluster, build_previous_release, run_script


def check_undo(arguments):
    with Cluster(arguments.base_port, launcher=build_previous_release("0.4.0"),
                 storage_node_count=1, frontend_count=2) as cluster:
        version = cluster.set_filter("keep;")
        cluster.launcher = LAUNCHER
        cluster.run_json("cluster", "restart" if arguments.control else "stop-node", "frontend2")
        cluster.run_json("cluster", "restart", "storage1", "frontend1")
        exit_status, result = cluster.run_command("undo", "rewind", "--to", f"filter:{version}", "--retry-timeout", "15s")
        return f"the undo is refused: {result.get('error')}" if exit_status else None


run_script(check_undo, 27400)
