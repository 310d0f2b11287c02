#!/usr/bin/env python3
"""`alias list`, a command of the 0.4.0 manual, fails during a rolling upgrade (importer-2).

Trigger:  one of three storage nodes is upgraded, and the command reaches it while a node of 0.4.0 leads a shard.
          The control upgrades all three. PREVIOUS_LAUNCHER names an existing build of 0.4.0.
Expected: it lists the alias. docs/guide/upgrading.md refuses only the commands and options that 0.5.0 adds.
Got:      "the request has the unknown field 520 of mailrewind.client.ListAccounts; upgrade every node first", and exit status 1.
"""

import argparse
import sys

sys.dont_write_bytecode = True
from local_cluster import run_reproduction
from upgrade_rolling import UpgradingCluster

ALIAS = "info@example.com"
MAILBOX = "ann@example.com"
RUN_COUNT = 12


def reproduce_bug(options: argparse.Namespace) -> str | None:
    with UpgradingCluster(options.base_port, storage_node_count=3, shard_count=4) as cluster:
        cluster.create_mailboxes([MAILBOX])
        cluster.call_api("PUT", f"/aliases/{ALIAS}", {"mailbox": MAILBOX})
        cluster.upgrade_nodes(*(cluster.storage_nodes if options.control else cluster.storage_nodes[:1]))
        # The command uses the first node to answer a health check.
        results = [cluster.run_command("alias", "list", "--retry-timeout", "10s") for _ in range(RUN_COUNT)]
        failures = [result for result in results if result.returncode != 0 or ALIAS not in result.stdout]
        return f"`alias list` failed in {len(failures)} of {RUN_COUNT} runs: {failures[0].stderr}" if failures else None


if __name__ == "__main__":
    run_reproduction(__doc__, reproduce_bug)
