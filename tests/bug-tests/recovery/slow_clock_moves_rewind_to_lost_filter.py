#!/usr/bin/env python3
"""A slow clock during a shard's forced recovery moves the start of an undo to a lost filter (epoch-5; UND-2, UND-11).

Trigger:  storage3 is killed, and the operator sets a filter. storage3 starts alone with a clock that is 10 minutes behind (needs
          libfaketime), and only the shard is recovered from it. A client expunges an email. The other nodes return, and storage3
          restarts with the right time. The client expunges a second email. With --control, the clock is always right.
Expected: `undo run --to filter:1 --cancel-client 127.0.0.1` restores both emails.
Got:      it is committed without an error, and the first email stays deleted.
"""

import argparse
import sys
import time

sys.dont_write_bytecode = True
from cluster_harness import Cluster, run_main, wait_until
from old_peer_reuses_uids_after_recovery import restart_nodes
from rewind_to_adopted_filter_omits_later_writes import expunge_first_message
from undo_recovery_support import recover_group, run_with_script
from wrong_clocks_stamp_mail import create_wrong_clock_environment

ADDRESS = "user@example.org"


def run_scenario(arguments: argparse.Namespace) -> str | None:
    with Cluster(arguments.base_port) as cluster:
        cluster.start_cluster()
        cluster.create_mailboxes([ADDRESS])
        subjects = cluster.deliver_emails(ADDRESS, "invoice", 2)
        time.sleep(1)
        cluster.kill_nodes(3)
        run_with_script(cluster, "keep;", "filter", "set")
        cluster.kill_nodes(1, 2)
        cluster.start_node(3, environment=None if arguments.control else create_wrong_clock_environment() | {"FAKETIME": "-10m"})
        cluster.wait_until_leaderless(3)
        recover_group(cluster, "0", 3)
        expunge_first_message(cluster, ADDRESS)
        for number in (1, 2):
            cluster.start_node(number)
        wait_until(lambda: cluster.describe_status().count("shard 0: its history conflicts") == 2, 60, "the conflicts")
        cluster.run_command("cluster", "force-recover", "--accept-data-loss")
        wait_until(lambda: "shard 0" not in cluster.describe_status(), 60, "the copies")
        restart_nodes(cluster, 3)
        cluster.wait_until_healthy()
        expunge_first_message(cluster, ADDRESS)
        cluster.run_command("undo", "run", "--yes", "--to", "filter:1", "--cancel-client", "127.0.0.1")
        missing = sorted(subjects - set(cluster.read_inbox(ADDRESS).values()))
        return f"the undo to filter:1 is committed, and {missing} stays deleted" if missing else None


if __name__ == "__main__":
    run_main(run_scenario, __doc__, 22400)
