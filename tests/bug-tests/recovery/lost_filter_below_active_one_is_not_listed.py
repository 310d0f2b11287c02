#!/usr/bin/env python3
"""A recovered coordinator does not adopt a filter whose version is below the active one (adopt-3; UND-2).

Trigger:  storage3 is killed, and the operator sets `discard;`. The coordinator is recovered from storage3, and the operator sets
          `keep;` before the shard is recovered from storage1. With --control, `keep;` is set after that.
Expected: `undo run --to filter:1` restores the discarded email.
Got:      "--to filter:1 names no filter activation".
"""

import argparse
import sys
import time

sys.dont_write_bytecode = True
from cluster_harness import Cluster, poll_until, run_main
from undo_recovery_support import recover_group, restart_without_quorum, run_with_script

ADDRESS = "user@example.org"


def run_scenario(arguments: argparse.Namespace) -> str | None:
    with Cluster(arguments.base_port) as cluster:
        cluster.start_cluster()
        cluster.create_mailboxes([ADDRESS])
        time.sleep(1)
        cluster.kill_nodes(3)
        run_with_script(cluster, "discard;", "filter", "set")
        cluster.deliver_email(ADDRESS, "invoice")
        restart_without_quorum(cluster)
        recover_group(cluster, "coordinator", 3)
        path = cluster.directory / "keep.sieve"
        path.write_text("keep;")
        if not arguments.control:
            cluster.run_command("--retry-timeout", "1s", "filter", "set", path, check=False)
        recover_group(cluster, "0", 1)
        poll_until(lambda: cluster.run_command("filter", "show", "1", check=False)[0] == 0, 20)
        cluster.run_command("filter", "set", path)
        _, output = cluster.run_command("undo", "run", "--yes", "--to", "filter:1", "--filter", path, check=False)
        return None if "invoice" in cluster.read_inbox(ADDRESS).values() else f"the email stays discarded: {output.get('error')}"


if __name__ == "__main__":
    run_main(run_scenario, __doc__, 22400)
