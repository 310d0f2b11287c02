#!/usr/bin/env python3
"""An account that release 0.1.0 created from a `nologin` line is unrestricted after the upgrade (S7).

Trigger: 0.1.0 reads a passwd file with such a line, and the cluster is upgraded. With --control, the current release reads it.
Expected: the account cannot log in.
Got: LOGIN succeeds.
"""

import argparse
import sys

sys.dont_write_bytecode = True
from local_cluster import LAUNCHER, PASSWORD, Cluster, SetupError, build_previous_release, run_script, wait_until

ADDRESS = "ann@example.org"


def check_login(arguments: argparse.Namespace) -> str | None:
    launcher = LAUNCHER if arguments.control else build_previous_release()
    with Cluster(arguments.base_port, launcher=launcher, storage_node_count=1, shard_count=1) as cluster:
        passwd_path = cluster.write_file("passwd", f"{ADDRESS}:{{PLAIN}}{PASSWORD}::::::nologin\n")
        print(cluster.run_command("mailbox", "create", "--passwd-file", passwd_path))
        if not arguments.control:
            cluster.launcher = LAUNCHER
            cluster.run_json("cluster", "restart")
            wait_until(lambda: (cluster.run_json("cluster", "status").get("feature_level") or 0) >= 3, 90, "feature level 3")
        try:
            cluster.open_session(ADDRESS).close()
        except SetupError as error:
            if "AUTHENTICATIONFAILED" not in str(error):
                raise
            return None
        return "the account of a `nologin` line has logged in"


run_script(check_login, 27400)
