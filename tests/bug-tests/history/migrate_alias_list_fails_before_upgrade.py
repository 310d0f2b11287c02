#!/usr/bin/env python3
"""This release's `alias list`, a command of the 0.4.0 manual, fails while every storage node runs 0.4.0.

Trigger:  the command line is upgraded before the first storage node, or the nodes have gone back to 0.4.0. The control upgrades one
          storage node first. PREVIOUS_LAUNCHER names an existing build of 0.4.0.
Expected: it lists the alias. docs/guide/upgrading.md refuses only the commands and options that 0.5.0 adds.
"""

import sys

sys.dont_write_bytecode = True
from local_cluster import run_reproduction
from upgrade_rolling import UpgradingCluster

ALIAS = "info@example.com"
MAILBOX = "ann@example.com"


def reproduce(options) -> str | None:
    with UpgradingCluster(options.base_port, storage_node_count=1, shard_count=1) as cluster:
        cluster.create_mailboxes([MAILBOX])
        cluster.call_api("PUT", f"/aliases/{ALIAS}", {"mailbox": MAILBOX})
        if options.control:
            cluster.upgrade_nodes("storage1")
        result = cluster.run_command("alias", "list", "--retry-timeout", "10s")
        if result.returncode != 0 or ALIAS not in result.stdout:
            return f"`alias list` exited with {result.returncode}: {result.stdout}{result.stderr}"
    return None


run_reproduction(__doc__, reproduce)
