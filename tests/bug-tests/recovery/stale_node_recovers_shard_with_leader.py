#!/usr/bin/env python3
"""A forced recovery through a node with an old topology replaces a shard that has a leader (placement-2; REP-9, ADM-1, P1).

Trigger:  storage1 is killed. storage4 and storage5 are added, and take replicas. storage2 and storage3 are killed, so the coordinator
          has no quorum, but a shard on storage4 and storage5 still serves. storage1 starts, and gets `cluster force-recover`.
          With --control, the command goes to storage4.
Expected: the shard with a leader is left alone.
Got:      storage1 never learns the running nodes' topology and recovers its old replica. The serving replicas are deleted.
"""

import argparse
import json
import sys
import time

sys.dont_write_bytecode = True
from cluster_harness import Cluster, log_progress, run_main, wait_until

ADDRESSES = [f"user{index}@example.org" for index in range(12)]
SHARD_COUNT = 4


def list_hosts(cluster: Cluster, shard: int) -> set[int]:
    return {number for number in (2, 3, 4, 5) if (cluster.get_data_directory(number) / f"raft/groups/shard-{shard}").exists()}


def run_scenario(arguments: argparse.Namespace) -> str | None:
    with Cluster(arguments.base_port, 3, SHARD_COUNT, settings={"cluster.rebuild_delay": "20s"}) as cluster:
        cluster.start_cluster()
        cluster.create_mailboxes(ADDRESSES)
        shards = {address: json.loads(cluster.request_admin(1, f"/api/v1/mailboxes/{address}")[1])["shard"] for address in ADDRESSES}
        time.sleep(5)
        cluster.kill_nodes(1)
        cluster.add_node(4)
        cluster.add_node(5)

        def find_moved_address() -> str | None:
            if any(len(list_hosts(cluster, shard)) != 3 for shard in range(SHARD_COUNT)) or cluster.get_status()["moving_shards"]:
                return None
            return next((address for address, shard in shards.items() if {4, 5} <= list_hosts(cluster, shard)), None)

        address = wait_until(find_moved_address, 120, "a shard on storage4 and storage5")
        time.sleep(3)
        cluster.kill_nodes(2, 3)
        cluster.start_node(1)
        wait_until(lambda: cluster.get_readiness(1), 60, "storage1 to return")
        time.sleep(15)
        expected_subjects = cluster.deliver_emails(address, "before-recovery", 5)
        log_progress(f"INBOX on shard {shards[address]} before the recovery: {cluster.read_inbox(address)}")
        for number in (1, 4):
            log_progress(f"storage{number}: {cluster.describe_status(number)}")
        _, output = cluster.run_command("cluster", "force-recover", "--accept-data-loss", number=4 if arguments.control else 1)
        log_progress(output["groups"])
        time.sleep(15)
        messages = cluster.read_inbox(address, 30)
        log_progress(f"{cluster.describe_status()}; further hosts of the shard: {list_hosts(cluster, shards[address])}")
        missing_subjects = sorted(expected_subjects - set(messages.values()))
        return f"INBOX is {messages}, without {missing_subjects}" if missing_subjects else None


if __name__ == "__main__":
    run_main(run_scenario, __doc__, 22400)
