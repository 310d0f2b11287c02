#!/usr/bin/env python3
"""A stopped shard blocks the repair of the mailboxes on running shards.

Trigger:  a filter discards mail, and two of five nodes are killed, which stops some shards. One mailbox on a running shard is
          repaired, and then all with `undo run --allow-unavailable`. With --control, no node is killed. In between,
          `undo rewind --allow-unavailable` names every mailbox, and that undo is aborted.
Expected: the first undo commits, and the rewind is accepted. The last undo repairs the running shards, lists the others and exits with 1. Those are repaired
          when they return, the undo verifies, and its revert commits.
Got:      no undo begins its replay.
"""

import argparse
import sys
import tempfile

sys.dont_write_bytecode = True
from cluster_harness import Cluster, SetupError, poll_until, run_main, wait_until
from undo_recovery_support import list_undo_states, run_with_script

ADDRESSES = [f"user{index}@example.org" for index in range(48)]


def has_invoice(cluster: Cluster, address: str) -> bool:
    return "invoice" in cluster.read_inbox(address).values()


def run_scenario(arguments: argparse.Namespace) -> str | None:
    with Cluster(arguments.base_port, initial_node_count=5, shard_count=10) as cluster:
        cluster.start_cluster()
        cluster.create_mailboxes(ADDRESSES)
        run_with_script(cluster, "discard;", "filter", "set")
        for address in ADDRESSES:
            cluster.deliver_email(address, "invoice")
        shards = {address: cluster.run_command("mailbox", "show", address)[1]["shard"] for address in ADDRESSES}
        stopped_shards = []
        if not arguments.control:
            cluster.kill_nodes(4, 5)
            previous_lists = [None]

            def has_stable_outage() -> bool:
                previous_lists.append(cluster.get_status().get("leaderless_shards"))
                return bool(previous_lists[-1]) and previous_lists[-4:].count(previous_lists[-1]) == 4

            wait_until(has_stable_outage, 60, "a stable list of leaderless shards", 2)
            stopped_shards = previous_lists[-1]
        running_addresses = [address for address, shard in shards.items() if shard not in stopped_shards]
        if len(running_addresses) < 2 or (stopped_shards and len(running_addresses) == len(shards)):
            raise SetupError(f"the stopped shards {stopped_shards} do not divide the mailboxes {shards}")

        run_with_script(cluster, "keep;", "undo", "run", "--yes", "--to", "filter:1", "--mailbox", running_addresses[0], "--filter")
        if not has_invoice(cluster, running_addresses[0]):
            return "the undo of one mailbox has not restored its email"
        scope = [f"--mailbox={address}" for address in ADDRESSES]
        exit_status, undo = cluster.run_command("undo", "rewind", "--allow-unavailable", "--to", "filter:1", *scope, check=False)[:2]
        if list_undo_states(cluster).get("u2") != "rewound":
            return f"with the shards {stopped_shards} stopped, a scoped `undo rewind` exits with {exit_status}: {undo}"
        cluster.run_command("undo", "abort", check=False)
        with tempfile.NamedTemporaryFile("w", suffix=".sieve") as script:
            script.write("keep;")
            script.flush()
            exit_status, undo = cluster.run_command(
                "undo", "run", "--yes", "--allow-unavailable", "--to", "filter:1", "--filter", script.name, check=False)[:2]
        if exit_status != int(bool(stopped_shards)) or undo.get("unavailable_shards") != stopped_shards:
            return f"with the shards {stopped_shards} stopped, `undo run` exits with {exit_status}: {undo}"
        if unrepaired := [address for address in running_addresses if not has_invoice(cluster, address)]:
            return f"{unrepaired} are on running shards, and not repaired"

        if stopped_shards:
            cluster.start_node(4)
            cluster.start_node(5)
        if not poll_until(lambda: list_undo_states(cluster)["u3"] == "committed", 90, 1):
            return f"90 s after the shards' return, the undo is {cluster.run_command('undo', 'status')}"
        if not poll_until(lambda: list_undo_states(cluster)["u2"] == "aborted", 30, 1):
            return f"after the shards' return, u2 is {list_undo_states(cluster)['u2']} instead of aborted"
        if unrepaired := [address for address in ADDRESSES if not has_invoice(cluster, address)]:
            return f"u3 is committed, but {unrepaired} are not repaired"
        cluster.run_command("undo", "verify")
        cluster.run_command("undo", "run", "--yes", "--to", "filter:1", "--revert-undo", "u1", "--revert-undo", "u3")
        return None


if __name__ == "__main__":
    run_main(run_scenario, __doc__, 22400)
