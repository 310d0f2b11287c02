#!/usr/bin/env python3
"""A shard that has missed the last replay previews and commits its earlier one.

Trigger:  a repair is replayed, and a second faulty filter discards more mail. Two of five nodes are killed, the same repair is set
          again to cover that filter, and it is replayed with --allow-unavailable. The nodes return before the commit.
          With --control, no node is killed.
Expected: the returned shards' mailboxes have no preview, and the commit restores both emails everywhere.
Got:      those shards preview and restore only the first email, and the undo is `committed`.
"""

import argparse
import json
import sys

sys.dont_write_bytecode = True
from cluster_harness import Cluster, SetupError, run_main, wait_until
from undo_recovery_support import run_with_script

ADDRESSES = [f"user{index}@example.org" for index in range(32)]
SUBJECTS = ["first", "second"]


def discard_email(cluster: Cluster, subject: str) -> None:
    run_with_script(cluster, f"# {subject}\ndiscard;", "filter", "set")
    for address in ADDRESSES:
        cluster.deliver_email(address, subject)


def run_scenario(arguments: argparse.Namespace) -> str | None:
    with Cluster(arguments.base_port, initial_node_count=5, shard_count=10) as cluster:
        cluster.start_cluster()
        cluster.create_mailboxes(ADDRESSES)
        discard_email(cluster, SUBJECTS[0])
        cluster.run_command("undo", "rewind", "--to", "filter:1", "--allow-unavailable")
        run_with_script(cluster, "keep;", "undo", "repair", "--filter")
        cluster.run_command("undo", "replay")
        discard_email(cluster, SUBJECTS[1])
        if not arguments.control:
            cluster.kill_nodes(4, 5)
            wait_until(lambda: cluster.get_status().get("leaderless_shards"), 60, "stopped shards")
        run_with_script(cluster, "keep;", "undo", "repair", "--filter")
        undo = cluster.run_command("undo", "replay")[1]
        if not arguments.control:
            cluster.start_node(4)
            cluster.start_node(5)
            cluster.wait_until_healthy()
            if not undo["unavailable_shards"]:
                raise SetupError(f"the replay has omitted no shard: {undo}")

        violations = []
        for address in ADDRESSES:
            http_status, body = cluster.request_admin(1, f"/api/v1/undo/report?mailbox={address}", 30)
            if http_status != 409 and sorted(change["subject"] for change in json.loads(body)["changes"]) != SUBJECTS:
                violations.append(f"the preview of {address} is outdated")
        cluster.run_command("undo", "commit", "--revision", undo["repair_revision"])
        violations += [f"{address} lacks an email" for address in ADDRESSES
                       if not set(SUBJECTS) <= set(cluster.read_inbox(address).values())]
        return "; ".join(violations) or None


if __name__ == "__main__":
    run_main(run_scenario, __doc__, 22400)
