#!/usr/bin/env python3
"""A stage that names a mailbox on a stopped shard cannot continue with --allow-unavailable.

Trigger:  a repair is replayed, and two of five nodes are killed, which stops some shards. `undo commit --allow-unavailable`
          names half of the mailboxes, and a second stage without that option names the others. With --control, no node is killed.
Expected: each stage repairs its mailboxes on the running shards, and the other shards follow when they return.
Got:      both commands fail with `shard N is unavailable`, and repair nothing.
"""

import argparse
import json
import sys

sys.dont_write_bytecode = True
from cluster_harness import Cluster, SetupError, poll_until, run_main
from undo_recovery_support import list_undo_states, run_with_script, stop_shards

ADDRESSES = [f"user{index}@example.org" for index in range(48)]


def list_unrepaired(cluster: Cluster, addresses: list[str]) -> list[str]:
    return [address for address in addresses if "invoice" not in cluster.read_inbox(address).values()]


def run_scenario(arguments: argparse.Namespace) -> str | None:
    with Cluster(arguments.base_port, initial_node_count=5, shard_count=10) as cluster:
        cluster.start_cluster()
        cluster.create_mailboxes(ADDRESSES)
        run_with_script(cluster, "discard;", "filter", "set")
        for address in ADDRESSES:
            cluster.deliver_email(address, "invoice")
        shards = {address: json.loads(cluster.request_admin(1, f"/api/v1/mailboxes/{address}", 30)[1])["shard"] for address in ADDRESSES}
        cluster.run_command("undo", "rewind", "--to", "filter:1")
        run_with_script(cluster, "keep;", "undo", "repair", "--filter")
        cluster.run_command("undo", "replay")
        stopped_shards = [] if arguments.control else stop_shards(cluster)
        stopped_addresses = [address for address in ADDRESSES if shards[address] in stopped_shards]
        running_addresses = [address for address in ADDRESSES if shards[address] not in stopped_shards]
        if len(running_addresses) < 2 or (stopped_shards and len(stopped_addresses) < 2):
            raise SetupError(f"the stopped shards {stopped_shards} do not divide the mailboxes {shards}")

        for index, options in enumerate((["--allow-unavailable"], [])):
            scope = [f"--mailbox={address}" for address in running_addresses[index::2] + stopped_addresses[index::2]]
            exit_status, output = cluster.run_command("undo", "commit", "--retry-timeout", "15s", *options, *scope, check=False)
            if unrepaired := list_unrepaired(cluster, running_addresses[index::2]):
                return f"stage {index + 1} exits with {exit_status}: {output}, and has not repaired {unrepaired}"

        if stopped_shards:
            cluster.start_node(4)
            cluster.start_node(5)
        if not poll_until(lambda: list_undo_states(cluster).get("u1") == "staged", 90, 1):
            return f"90 s after the shards' return, the undo is {cluster.run_command('undo', 'status')}"
        unrepaired = list_unrepaired(cluster, ADDRESSES)
        return f"the stages have finished, but {unrepaired} are not repaired" if unrepaired else None


if __name__ == "__main__":
    run_main(run_scenario, __doc__, 22400)
