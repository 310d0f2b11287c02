#!/usr/bin/env python3
"""A slow clock during a shard's forced recovery moves the start of an undo to a lost filter (epoch-5; UND-2, UND-11).

Trigger:  5 nodes. A shard's host is killed, and the operator sets a filter. That host and two of the coordinator's start with clocks
          that are 10 minutes behind (needs libfaketime), and only the shard is recovered. A client expunges an email before the shard
          gets the filter. All nodes restart with the right time, and the client expunges a second email.
          With --control, the clocks are always right.
Expected: `undo run --to filter:1 --cancel-client 127.0.0.1` restores both emails.
Got:      it is committed without an error, and the first email stays deleted.
"""

import argparse
import sys
import time

sys.dont_write_bytecode = True
from cluster_harness import Cluster, run_main, wait_until
from rewind_to_adopted_filter_omits_later_writes import expunge_first_message
from undo_recovery_support import recover_shard_before_catch_up, run_with_script
from wrong_clocks_stamp_mail import create_wrong_clock_environment

ADDRESSES = [f"user{index}@example.org" for index in range(40)]


def list_hosts(cluster: Cluster, group: str) -> set[int]:
    return {number for number in cluster.seed_numbers if (cluster.get_data_directory(number) / "raft/groups" / group).exists()}


def run_scenario(arguments: argparse.Namespace) -> str | None:
    with Cluster(arguments.base_port, 5, shard_count=10) as cluster:
        cluster.start_cluster()
        cluster.create_mailboxes(ADDRESSES)
        coordinator_hosts = list_hosts(cluster, "coordinator")
        address, shard = next((mailbox["address"], mailbox["shard"]) for mailbox in cluster.run_command("mailbox", "list")[1]["mailboxes"]
                              if len(list_hosts(cluster, f"shard-{mailbox['shard']}") & coordinator_hosts) == 1)
        shard_hosts = list_hosts(cluster, f"shard-{shard}")
        survivor = min(shard_hosts - coordinator_hosts)
        subjects = cluster.deliver_emails(address, "invoice", 2)
        time.sleep(1)
        cluster.kill_nodes(survivor)
        run_with_script(cluster, "keep;", "filter", "set")
        cluster.kill_nodes(*cluster.list_running_nodes())
        for number in {survivor} | coordinator_hosts - shard_hosts:
            cluster.start_node(number, environment=None if arguments.control else create_wrong_clock_environment() | {"FAKETIME": "-10m"})
        wait_until(lambda: cluster.run_command("cluster", "resume", check=False) and cluster.get_status().get("coordinator_leader"),
                   120, "the coordinator to resume")
        wait_until(lambda: cluster.run_command("cluster", "force-recover", "--group", shard, check=False)[1].get("groups"), 60, "a plan")
        with recover_shard_before_catch_up(cluster, shard, survivor):
            expunge_first_message(cluster, address)
        cluster.kill_nodes(*cluster.list_running_nodes())
        for number in cluster.seed_numbers:
            cluster.start_node(number)
        wait_until(lambda: cluster.describe_status().count(f"shard {shard}: its history conflicts") == 2
                   and cluster.get_status().get("serving") and cluster.get_status().get("coordinator_leader"), 120, "the conflicts")
        cluster.run_command("cluster", "force-recover", "--accept-data-loss")
        cluster.wait_until_healthy()
        expunge_first_message(cluster, address)
        cluster.run_command("undo", "run", "--yes", "--to", "filter:1", "--cancel-client", "127.0.0.1")
        missing = sorted(subjects - set(cluster.read_inbox(address).values()))
        return f"the undo to filter:1 is committed, and {missing} stays deleted" if missing else None


if __name__ == "__main__":
    run_main(run_scenario, __doc__, 22400)
