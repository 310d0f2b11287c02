#!/usr/bin/env python3
"""`undo report` of an adopted commit shows the changes of a repair that was never committed (record-3; UND-9).

Trigger:  storage3 is killed after the replay of a repair that discards all mail. The operator replaces it by one that moves
          the mail to INBOX, and replays, commits and verifies that. The coordinator is recovered from storage3, and the
          shard from storage1. With --control, there is no `undo verify`.
Expected: the report of the committed undo shows the move.
Got:      it shows that the undo removed the mail.
"""

import argparse
import sys
import time

sys.dont_write_bytecode = True
from cluster_harness import Cluster, run_main, wait_until
from undo_recovery_support import list_undo_states, recover_group, restart_without_quorum, run_with_script

ADDRESS = "user@example.org"


def run_scenario(arguments: argparse.Namespace) -> str | None:
    with Cluster(arguments.base_port) as cluster:
        cluster.start_cluster()
        cluster.create_mailboxes([ADDRESS])
        run_with_script(cluster, 'require "fileinto"; fileinto "Junk";', "filter", "set")
        cluster.deliver_email(ADDRESS, "invoice")
        cluster.run_command("undo", "rewind", "--to", "filter:1")
        run_with_script(cluster, "discard;", "undo", "repair", "--filter")
        cluster.run_command("undo", "replay")
        time.sleep(1)
        cluster.kill_nodes(3)
        run_with_script(cluster, "keep;", "undo", "repair", "--filter")
        cluster.run_command("undo", "commit", "--revision", cluster.run_command("undo", "replay")[1]["repair_revision"])
        expected = cluster.run_command("undo", "report")[1]["totals"]
        if not arguments.control:
            cluster.run_command("undo", "verify")
        restart_without_quorum(cluster)
        recover_group(cluster, "coordinator", 3)
        recover_group(cluster, "0", 1)
        wait_until(lambda: list_undo_states(cluster) == {"u1": "committed"}, 60, "the adoption of u1")
        actual = cluster.run_command("undo", "report")[1]["totals"]
        return None if actual == expected else f"the committed u1 made {expected}, but `undo report` shows {actual}"


if __name__ == "__main__":
    run_main(run_scenario, __doc__, 22400)
