#!/usr/bin/env python3
"""A purge that the shard has applied and a recovered coordinator has lost can never be cancelled (record-4; UND-10).

Trigger:  storage3 is killed, and a mistaken purge empties INBOX. The coordinator is recovered from storage3, and the shard from
          the current storage1. With --control, both are recovered from storage1.
Expected: the coordinator adopts the operation as it does filters, snapshots and undos, so an undo restores the mail.
Got:      `operation list` is empty and `--cancel-operation op1` is refused, although the shard retains the mail.
"""

import argparse
import sys
import time

sys.dont_write_bytecode = True
from cluster_harness import Cluster, log_progress, run_main
from undo_recovery_support import recover_group, restart_without_quorum

ADDRESS = "user@example.org"


def run_scenario(arguments: argparse.Namespace) -> str | None:
    with Cluster(arguments.base_port) as cluster:
        cluster.start_cluster()
        cluster.create_mailboxes([ADDRESS])
        cluster.deliver_email(ADDRESS, "invoice")
        cluster.run_command("snapshot", "create", "before")
        time.sleep(1)
        cluster.kill_nodes(3)
        cluster.run_command("mailbox", "purge", "--folder", "INBOX", "--older-than", "0s")
        restart_without_quorum(cluster)
        recover_group(cluster, "coordinator", 1 if arguments.control else 3)
        recover_group(cluster, "0", 1)
        time.sleep(10)
        log_progress(f"`operation list`: {cluster.run_command('operation', 'list')[1]}")
        _, output = cluster.run_command(
            "undo", "run", "--yes", "--to", "snapshot:before", "--cancel-operation", "op1", check=False)
        return None if "invoice" in cluster.read_inbox(ADDRESS).values() else f"the mail stays purged: {output.get('error')}"


if __name__ == "__main__":
    run_main(run_scenario, __doc__, 22400)
