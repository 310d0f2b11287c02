#!/usr/bin/env python3
"""An undo to an adopted filter is refused for an operation that followed the filter (rebuild-4; UND-2, UND-10).

Trigger:  storage3 is killed. The operator sets a filter, and 3 s later purges INBOX. The coordinator is recovered from
          storage3, and adopts both. With --control, it is recovered from the current storage1.
Expected: `undo run --to filter:1 --cancel-operation op1` restores the mail.
Got:      "operation op1 precedes the rewind point", because the filter has the time of its adoption.
"""

import argparse
import sys
import time

sys.dont_write_bytecode = True
from cluster_harness import Cluster, run_main, wait_until
from undo_recovery_support import recover_group, restart_without_quorum, run_with_script

ADDRESS = "user@example.org"


def run_scenario(arguments: argparse.Namespace) -> str | None:
    with Cluster(arguments.base_port) as cluster:
        cluster.start_cluster()
        cluster.create_mailboxes([ADDRESS])
        cluster.deliver_email(ADDRESS, "invoice")
        time.sleep(1)
        cluster.kill_nodes(3)
        run_with_script(cluster, "keep;", "filter", "set")
        time.sleep(3)
        cluster.run_command("mailbox", "purge", "--folder", "INBOX", "--older-than", "0s")
        restart_without_quorum(cluster)
        recover_group(cluster, "coordinator", 1 if arguments.control else 3)
        recover_group(cluster, "0", 1)
        wait_until(lambda: cluster.run_command("operation", "list")[1]["operations"], 60, "the adoption of the purge")
        time.sleep(3)
        _, output = cluster.run_command("undo", "run", "--yes", "--to", "filter:1", "--cancel-operation", "op1", check=False)
        return None if "invoice" in cluster.read_inbox(ADDRESS).values() else f"the mail stays purged: {output.get('error')}"


if __name__ == "__main__":
    run_main(run_scenario, __doc__, 22400)
