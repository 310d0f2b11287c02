#!/usr/bin/env python3
"""A filter that is adopted below the active one does not end the range of an earlier repair (epoch-2; UND-3, UND-4, P2).

Trigger:  an undo is replayed with a filter that discards invoices. storage3 is killed, the operator sets `keep;`, and an invoice
          arrives. The coordinator is recovered from storage3, and the operator sets `keep;` again before the shard is recovered
          from storage1. With --control, it is set again after the adoption. Then the undo is committed.
Expected: the invoice stays, because a filter that was set after the repair has decided it.
Got:      the repair discards it.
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
        cluster.run_command("snapshot", "create", "before")
        cluster.deliver_email(ADDRESS, "forged-invoice")
        cluster.run_command("undo", "rewind", "--to", "snapshot:before")
        run_with_script(cluster, 'if header :contains "Subject" "invoice" { discard; }', "undo", "repair", "--filter")
        cluster.run_command("undo", "replay")
        time.sleep(1)
        cluster.kill_nodes(3)
        path = cluster.directory / "keep.sieve"
        path.write_text("keep;")
        cluster.run_command("filter", "set", path)
        cluster.deliver_email(ADDRESS, "invoice")
        restart_without_quorum(cluster)
        recover_group(cluster, "coordinator", 3)
        if not arguments.control:
            cluster.run_command("--retry-timeout", "1s", "filter", "set", path, check=False)
        recover_group(cluster, "0", 1)
        wait_until(lambda: cluster.run_command("filter", "show", "1", check=False)[0] == 0, 60, "the adoption of the filter")
        if arguments.control:
            cluster.run_command("filter", "set", path)
        wait_until(lambda: len(cluster.run_command("filter", "list")[1]["filters"]) >= 2, 10, "both filter versions")
        cluster.run_command("undo", "replay")
        cluster.run_command("undo", "commit", "--revision", cluster.run_command("undo", "status")[1]["repair_revision"])
        wait_until(lambda: list_undo_states(cluster) == {"u1": "committed"}, 60, "the commit")
        subjects = list(cluster.read_inbox(ADDRESS).values())
        return None if "invoice" in subjects else f"the repair has discarded an email that a later filter kept; INBOX has {subjects}"


if __name__ == "__main__":
    run_main(run_scenario, __doc__, 22400)
