#!/usr/bin/env python3
"""A shard is recovered from a replica that had been moved away, and the returning coordinator deletes it (topology-1; P1, REP-3).

Trigger:  4 nodes. One host of the shard is killed, and its replicas are rebuilt. The other nodes and the front-end are killed. The first
          node and the front-end start, and `cluster force-recover --group 0` runs. If that is refused, the operator adds
          `--group coordinator`. Five emails are acknowledged. Then the other nodes start. With --control, nothing is rebuilt.
Expected: the mailbox shows the five emails.
Got:      the recovered replica is deleted, and no node has the five emails.
"""

import argparse
import signal
import sys
import time

sys.dont_write_bytecode = True
from cluster_harness import Cluster, SetupError, log_progress, poll_until, run_main, wait_until
from returning_topology_hides_recovered_shard import ADDRESS, INITIAL_NODES, list_hosts

RECOVERY_COMMAND = ("cluster", "force-recover", "--accept-data-loss", "--accept-single-copy", "--group", "0")


def run_scenario(arguments: argparse.Namespace) -> str | None:
    with Cluster(arguments.base_port, 4, settings={"cluster.rebuild_delay": "20s"}) as cluster:
        cluster.start_cluster()
        cluster.create_mailboxes([ADDRESS])
        cluster.deliver_email(ADDRESS, "first")
        time.sleep(5)
        survivor = min(list_hosts(cluster, "shard-0") & list_hosts(cluster, "coordinator"))
        others = [number for number in INITIAL_NODES if number != survivor]
        cluster.kill_nodes(survivor)
        if not arguments.control:
            wait_until(lambda: len(list_hosts(cluster, "shard-0")) == 4 and cluster.get_status()["moving_shards"] == 0, 120, "the rebuild")
        time.sleep(3)
        cluster.kill_nodes(*others)
        cluster.stop_process("frontend", signal.SIGKILL)
        cluster.start_node(survivor)
        cluster.start_frontend()
        cluster.wait_until_leaderless(survivor)
        exit_status, output = cluster.run_command(*RECOVERY_COMMAND, check=False)
        log_progress(f"`cluster force-recover --group 0`: {output.get('groups', output)}")
        if exit_status:
            if "--group coordinator" not in str(output):
                raise SetupError(f"unexpected refusal: {output}")
            cluster.run_command(*RECOVERY_COMMAND, "--group", "coordinator")
        expected_subjects = cluster.deliver_emails(ADDRESS, "after-recovery", 5)
        for number in others:
            cluster.start_node(number)
        wait_until(lambda: all(map(cluster.get_readiness, others)), 60, "the nodes to return")
        time.sleep(15)
        messages = poll_until(lambda: cluster.try_read_inbox(ADDRESS), 30)
        log_progress(cluster.describe_status(survivor))
        if not messages:
            return "INBOX is unavailable"
        missing_subjects = sorted(expected_subjects - set(messages.values()))
        if missing_subjects:
            kept_count = len(list(cluster.directory.glob("storage*/shards/kept/*/*/cur/*")))
            return f"INBOX lacks {missing_subjects}; the hosts are {list_hosts(cluster, 'shard-0')}, and {kept_count} emails were kept"
        return None


if __name__ == "__main__":
    run_main(run_scenario, __doc__, 22400)
