#!/usr/bin/env python3
"""Reverting an undo that a recovered coordinator has adopted does not restore the earlier filter (faults-1).

Trigger:  the filter files into Junk. storage3 is killed before the commit of a repair that keeps all mail. The coordinator is
          recovered from storage3 and the shard from storage1, and the undo is reverted. With --control, both are recovered
          from storage1.
Expected: the earlier filter is active again, so a new email is not in INBOX.
Got:      the repair's filter stays active.
"""

import argparse
import sys
import time

sys.dont_write_bytecode = True
from cluster_harness import Cluster, SetupError, poll_until, run_main
from recovered_coordinator_forgets_undo_steps import ADDRESS, replay_repair, run_with_script


def run_scenario(arguments: argparse.Namespace) -> str | None:
    with Cluster(arguments.base_port) as cluster:
        cluster.start_cluster()
        cluster.create_mailboxes([ADDRESS])
        run_with_script(cluster, 'require "fileinto"; fileinto "Junk";', "filter", "set")
        cluster.deliver_email(ADDRESS, "invoice")
        cluster.run_command("undo", "rewind", "--to", "filter:1")
        replay_repair(cluster, "keep;")
        time.sleep(1)
        cluster.kill_nodes(3)
        cluster.run_command("undo", "commit")
        cluster.kill_nodes(1, 2)
        cluster.start_after_reboot(1, 3)
        cluster.wait_until_leaderless(1, 3)
        for group, number in (("coordinator", 1 if arguments.control else 3), ("0", 1)):
            cluster.run_command("cluster", "force-recover", "--accept-data-loss", "--group", group, "--from", f"storage{number}")
        poll_until(lambda: cluster.run_command("undo", "list")[1]["undos"][0]["state"] == "committed", 30)
        cluster.run_command("undo", "run", "--yes", "--to", "filter:1", "--revert-undo", "u1")
        if "invoice" in cluster.read_inbox(ADDRESS).values():
            raise SetupError("the revert left the first email in INBOX")
        cluster.deliver_email(ADDRESS, "later")
        return "the filter of the reverted repair is still active" if "later" in cluster.read_inbox(ADDRESS).values() else None


if __name__ == "__main__":
    run_main(run_scenario, __doc__, 22400)
