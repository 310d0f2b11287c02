#!/usr/bin/env python3
"""A shard that an open undo has omitted reclaims that undo's history after its return.

Trigger:  a filter discards mail, and two of five nodes are killed, which stops some shards. The repair is replayed with
          --allow-unavailable. The nodes return, and the commit follows after the retention window. With --control, no node is killed.
Expected: the open undo holds the history on the returned shards too, and the commit restores every email.
Got:      the commit leaves those shards out, and their discarded mail is lost.
"""

import argparse
import sys
import time

sys.dont_write_bytecode = True
from cluster_harness import Cluster, SetupError, run_main
from undo_recovery_support import run_with_script, stop_shards

ADDRESSES = [f"user{index}@example.org" for index in range(32)]
RETENTION_SECONDS = 90


def run_scenario(arguments: argparse.Namespace) -> str | None:
    with Cluster(arguments.base_port, initial_node_count=5, shard_count=10,
                 settings={"storage.retention": f"{RETENTION_SECONDS}s"}) as cluster:
        cluster.start_cluster()
        cluster.create_mailboxes(ADDRESSES)
        run_with_script(cluster, "discard;", "filter", "set")
        for address in ADDRESSES:
            cluster.deliver_email(address, "invoice")
        if not arguments.control:
            stop_shards(cluster)
        cluster.run_command("undo", "rewind", "--to", "filter:1", "--allow-unavailable")
        run_with_script(cluster, "keep;", "undo", "repair", "--filter")
        undo = cluster.run_command("undo", "replay")[1]
        if not arguments.control:
            if not undo["unavailable_shards"]:
                raise SetupError(f"the replay has omitted no shard: {undo}")
            cluster.start_node(4)
            cluster.start_node(5)
            cluster.wait_until_healthy()
        time.sleep(RETENTION_SECONDS + 10)

        exit_status, undo = cluster.run_command("undo", "commit", "--revision", undo["repair_revision"], check=False)
        if unrepaired := [address for address in ADDRESSES if "invoice" not in cluster.read_inbox(address).values()]:
            return f"`undo commit` exits with {exit_status} and the error {undo['error']!r}; {unrepaired} lack their email"
        cluster.run_command("undo", "verify")
        return None


if __name__ == "__main__":
    run_main(run_scenario, __doc__, 22400)
