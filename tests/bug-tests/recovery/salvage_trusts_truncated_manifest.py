#!/usr/bin/env python3
"""A salvage trusts a checkpoint's MANIFEST that is truncated at a record boundary (salvage-7; P2, REP-9).

Trigger:  storage1 has three checkpoints in turn, and the other nodes are lost. Its database loses the file CURRENT, and its
          checkpoint's MANIFEST is cut to the size that it had in the previous one. With --control, it is one byte shorter still.
Expected: INBOX is unchanged after `cluster force-recover`, because the MANIFEST is rebuilt from the table files.
Got:      its records are intact, so it is not rebuilt, although the checkpoint's own manifest has its size and checksum.
"""

import argparse
import os
import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
from cluster_harness import Cluster, log_progress, poll_until, run_main, wait_until

ADDRESS = "user@example.org"


def find_manifest(cluster: Cluster) -> Path:
    return next(cluster.get_data_directory(1).glob("raft/groups/shard-0/checkpoints/snapshot_*/*MANIFEST-*"))


def run_scenario(arguments: argparse.Namespace) -> str | None:
    with Cluster(arguments.base_port, settings={"storage.log_size": "16MiB"}) as cluster:
        cluster.start_cluster()
        cluster.create_mailboxes([ADDRESS])
        manifest_sizes = []
        for _ in range(3):
            cluster.trigger_checkpoint(1, ADDRESS)
            time.sleep(1)
            manifest_sizes.append(find_manifest(cluster).stat().st_size)
        expected_inbox = cluster.read_inbox(ADDRESS)
        cluster.kill_nodes(1, 2, 3)
        next(cluster.get_data_directory(1).glob("shards/shard-0/*/CURRENT")).unlink()
        os.truncate(find_manifest(cluster), manifest_sizes[1] - (1 if arguments.control else 0))
        cluster.start_node(1)
        wait_until(lambda: "damaged data is kept" in cluster.describe_status(), 60, "the report of the damage")

        def try_recovery() -> int | None:
            output = cluster.run_command("cluster", "force-recover", "--accept-data-loss", check=False)[1]
            log_progress(f"`cluster force-recover`: {output.get('groups', output)}")
            return cluster.find_leader(0)

        if not poll_until(try_recovery, 30, 5):
            return f"shard 0 has no leader: {cluster.describe_status()}"
        inbox = cluster.read_inbox(ADDRESS)
        return None if inbox == expected_inbox else f"INBOX has {len(inbox)} of its {len(expected_inbox)} emails"


if __name__ == "__main__":
    run_main(run_scenario, __doc__, 22600)
