#!/usr/bin/env python3
"""A forced recovery from a database that does not open fails (the rest of known item H11; REP-9).

Trigger:  storage1 has cut its log, and the other nodes are lost. A file of its database and of its checkpoint is damaged.
          table: the smallest table file is emptied. manifest: the first 4 KiB of RocksDB's MANIFEST are zeroed.
          both: the two together. With --control, nothing is damaged.
Expected: the shard has a leader after `cluster force-recover`. In the scenario `manifest`, INBOX is unchanged.
Got:      the command fails in the scenario `both`, and failed in `manifest`.
"""

import argparse
import sys

sys.dont_write_bytecode = True
from cluster_harness import Cluster, SetupError, log_progress, poll_until, run_main, wait_until

ADDRESS = "user@example.org"


def damage_files(cluster: Cluster, scenario: str) -> None:
    if scenario == "both":
        damage_files(cluster, "table")
    directory = cluster.get_data_directory(1)
    pattern = "*MANIFEST-*"
    if scenario == "table":
        smallest = min((directory / "raft").rglob("*.sst"), key=lambda path: path.stat().st_size)
        pattern = smallest.name.replace("state.", "*")
    paths = list(directory.rglob(pattern))
    if len(paths) < 2:
        raise SetupError(f"{pattern} is not in both the database and the checkpoint: {paths}")
    for path in paths:
        path.write_bytes(b"" if scenario == "table" else bytes(4096) + path.read_bytes()[4096:])


def run_scenario(arguments: argparse.Namespace) -> str | None:
    with Cluster(arguments.base_port, settings={"storage.log_size": "16MiB"}) as cluster:
        cluster.start_cluster()
        cluster.create_mailboxes([ADDRESS])
        for _ in range(3):
            cluster.trigger_checkpoint(1, ADDRESS)
        expected_inbox = cluster.read_inbox(ADDRESS)
        cluster.kill_nodes(1, 2, 3)
        if not arguments.control:
            damage_files(cluster, arguments.scenario)
        cluster.start_node(1)
        wait_until(lambda: cluster.get_status().get("leaderless_shards"), 60, "the start of storage1")

        def try_recovery() -> int | None:
            log_progress(cluster.run_command("cluster", "force-recover", "--accept-data-loss", check=False))
            return cluster.find_leader(0)

        if not poll_until(try_recovery, 30, 5):
            return f"shard 0 has no leader: {cluster.describe_status()}"
        if arguments.scenario == "manifest" and (inbox := cluster.read_inbox(ADDRESS)) != expected_inbox:
            return f"INBOX has {inbox} instead of {expected_inbox}"
        return None


if __name__ == "__main__":
    run_main(run_scenario, __doc__, 22600,
             lambda parser: parser.add_argument("--scenario", choices=("table", "manifest", "both"), default="table"))
