#!/usr/bin/env python3
"""The loss of the survivor between a discard and the first complete copy loses the shard (discard-2; P2, REP-6).

Trigger:  the shard is recovered by force from storage3. The other nodes return, and the repeated command discards their replicas.
          Large RPC packets are dropped, which stalls the copy, and storage3 is lost for good. With --control, the copy completes first.
          With --one-replica, only storage1 returns.
Expected: after another forced recovery, INBOX or a kept Maildir has the email that all three replicas held.
Got:      neither has it.
Needs root, nftables and `unshare` with a network namespace.
"""

import argparse
import os
import subprocess
import sys
import time

sys.dont_write_bytecode = True
from cluster_harness import Cluster, encode_body, find_bytes, log_progress, poll_until, run_main, wait_until
from upgrade_locks_out_running_frontend import enter_network_namespace

ADDRESS = "user@example.org"


def drop_large_packets(cluster: Cluster) -> None:
    ports = ", ".join(cluster.get_rpc_address(number).rpartition(":")[2] for number in cluster.seed_numbers)
    rules = "".join(f" tcp {field} {{ {ports} }} meta length > 16000 drop\n" for field in ("sport", "dport"))
    subprocess.run(["nft", "-f", "-"], text=True, check=True,
                   input=f"table inet stall {{\n chain input {{\n type filter hook input priority 0;\n{rules} }}\n}}\n")


def count_conflicts(cluster: Cluster) -> int:
    return cluster.describe_status().count("shard 0: its history conflicts")


def run_scenario(arguments: argparse.Namespace) -> str | None:
    enter_network_namespace()
    with Cluster(arguments.base_port) as cluster:
        cluster.start_cluster()
        cluster.create_mailboxes([ADDRESS])
        cluster.deliver_email(ADDRESS, "shared", encode_body(os.urandom(200_000)))
        time.sleep(1)
        cluster.kill_nodes(1, 2)
        cluster.force_recovery(3)
        cluster.deliver_email(ADDRESS, "after")
        numbers = (1,) if arguments.one_replica else (1, 2)
        for number in numbers:
            cluster.start_node(number)
        wait_until(lambda: count_conflicts(cluster) == len(numbers), 60, "the conflicts")
        if not arguments.control:
            drop_large_packets(cluster)
        cluster.run_command("cluster", "force-recover", "--accept-data-loss")
        wait_until(lambda: count_conflicts(cluster) == 0, 60, "the discards")
        if arguments.control:
            cluster.wait_until_healthy()
        else:
            time.sleep(10)
        log_progress(cluster.describe_status())
        cluster.kill_nodes(3)
        if not poll_until(lambda: cluster.try_read_inbox(ADDRESS), 10, 1):
            log_progress(cluster.run_command("cluster", "force-recover", "--accept-data-loss", check=False))
        inbox = poll_until(lambda: cluster.try_read_inbox(ADDRESS), 15, 1) or {}
        if "shared" in inbox.values() or find_bytes(cluster.directory, "*.mailrewind,S=*", b"Subject: shared"):
            return None
        log_progress(cluster.describe_status())
        return "neither INBOX nor a kept Maildir has the email"


if __name__ == "__main__":
    run_main(run_scenario, __doc__, 22400, lambda parser: parser.add_argument("--one-replica", action="store_true"))
