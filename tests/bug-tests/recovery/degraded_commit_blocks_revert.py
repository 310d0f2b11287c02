#!/usr/bin/env python3
"""While a commit waits for a stopped shard, it can be neither reverted nor overridden (stuck-commit).

Trigger:  a filter misfiles mail, and two of five nodes are killed, which stops some shards. A wrong repair is committed with
          `--allow-unavailable`. It is reverted, and then the right repair is committed. With --control, no node is killed.
Expected: both later undos change the running shards at once. The stopped shards get all three in order when they return.
Got:      both are refused.
"""

import argparse
import sys
import tempfile

sys.dont_write_bytecode = True
from cluster_harness import Cluster, SetupError, poll_until, run_main, wait_until
from undo_recovery_support import list_undo_states, run_with_script

ADDRESSES = [f"user{index}@example.org" for index in range(48)]


def list_repaired_addresses(cluster: Cluster, addresses: list[str]) -> list[str]:
    return [address for address in addresses if "invoice" in cluster.read_inbox(address).values()]


def run_undo(cluster: Cluster, *options: str, source: str = "") -> tuple[int, dict]:
    with tempfile.NamedTemporaryFile("w", suffix=".sieve") as script:
        script.write(source)
        script.flush()
        options += ("--filter", script.name) if source else ()
        return cluster.run_command("undo", "run", "--yes", "--allow-unavailable", "--to", "filter:1", *options, check=False)[:2]


def run_scenario(arguments: argparse.Namespace) -> str | None:
    with Cluster(arguments.base_port, initial_node_count=5, shard_count=10) as cluster:
        cluster.start_cluster()
        cluster.create_mailboxes(ADDRESSES)
        run_with_script(cluster, 'require "fileinto"; fileinto "Junk";', "filter", "set")
        for address in ADDRESSES:
            cluster.deliver_email(address, "invoice")
        shards = {address: cluster.run_command("mailbox", "show", address)[1]["shard"] for address in ADDRESSES}
        if not arguments.control:
            cluster.kill_nodes(4, 5)
            wait_until(lambda: cluster.get_status().get("leaderless_shards"), 60, "a leaderless shard", 2)

        stopped_shards = run_undo(cluster, source='require "imap4flags"; addflag "$Wrong";')[1].get("unavailable_shards")
        if stopped_shards is None or bool(stopped_shards) == arguments.control:
            raise SetupError(f"the first undo has the unavailable shards {stopped_shards}")
        running_addresses = [address for address, shard in shards.items() if shard not in stopped_shards]
        result = run_undo(cluster, "--revert-undo", "u1")
        if repaired := list_repaired_addresses(cluster, running_addresses):
            return f"the revert leaves {len(repaired)} mailboxes of running shards repaired: {result}"
        if "Junk" not in (source := cluster.run_command("filter", "show", "3")[1]["source"]):
            return f"after the revert, the active filter is {source}"
        result = run_undo(cluster, source="keep;")
        if list_repaired_addresses(cluster, running_addresses) != running_addresses:
            return f"the second repair omits mailboxes of running shards: {result}"

        if stopped_shards:
            cluster.start_node(4)
            cluster.start_node(5)
        if not poll_until(lambda: set(list_undo_states(cluster).values()) == {"committed"}, 120, 1):
            return f"120 s after the shards' return, the undos are {list_undo_states(cluster)}"
        if list_repaired_addresses(cluster, ADDRESSES) != ADDRESSES:
            return "all undos are committed, but some mailboxes are not repaired"
        cluster.run_command("undo", "verify")
        return None


if __name__ == "__main__":
    run_main(run_scenario, __doc__, 22400)
