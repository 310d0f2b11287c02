#!/usr/bin/env python3
"""Before the feature level rises, an upgraded node deletes a moved replica without keeping its lost mail (kept-3; P2, REP-6).

Trigger:  5 nodes of 0.4.0. Two hosts of the shard acknowledge an email and are killed. The shard is recovered by force from the
          third, and rebuilt on the other nodes. The running storage nodes are upgraded, the two hosts return on the new release,
          and the front-end is upgraded last. With --control, the front-end is upgraded before they return.
Expected: a returning replica that has been rebuilt on another node writes its Maildirs before it is deleted.
Got:      below level 3, both nodes delete the only copies without asking the leader.
"""

import argparse
import subprocess
import sys
import time

sys.dont_write_bytecode = True
from cluster_harness import Cluster, log_progress, poll_until, run_main, wait_until
from forced_recovery_during_upgrade_reuses_uids import upgrade_frontend
from returned_replica_loses_its_mail import ADDRESS, list_hosts, list_kept_emails


def run_scenario(arguments: argparse.Namespace) -> str | None:
    old_launcher = subprocess.check_output([".ci/build-previous-release", "0.4.0"], text=True).strip().splitlines()[-1]
    with Cluster(arguments.base_port, 5, settings={"cluster.rebuild_delay": "20s"}) as cluster:
        cluster.start_cluster(old_launcher)
        cluster.create_mailboxes([ADDRESS])
        cluster.deliver_email(ADDRESS, "first")
        time.sleep(1)
        survivor, *others = list_hosts(cluster)
        cluster.kill_nodes(survivor)
        cluster.deliver_email(ADDRESS, "lost")
        cluster.kill_nodes(*others)
        cluster.start_node(survivor, launcher=old_launcher)
        wait_until(lambda: cluster.get_status(survivor).get("leaderless_shards"), 60, "a leaderless shard")
        time.sleep(5)
        cluster.run_command("cluster", "force-recover", "--accept-data-loss", number=survivor, launcher=old_launcher)
        cluster.deliver_email(ADDRESS, "after")
        wait_until(lambda: len(list_hosts(cluster)) == 5 and cluster.get_status()["moving_shards"] == 0, 120, "the rebuild")
        time.sleep(3)
        for number in cluster.list_running_nodes():
            cluster.stop_node(number)
            cluster.start_node(number)
            wait_until(lambda: cluster.get_readiness(number) == 200, 90, f"the upgrade of storage{number}")
        if arguments.control:
            upgrade_frontend(cluster)
        for number in others:
            cluster.start_node(number)
        wait_until(lambda: all(map(cluster.get_readiness, others)), 60, "the returning nodes")
        time.sleep(10)
        if not arguments.control:
            upgrade_frontend(cluster)
        log_progress(f"hosts: {list_hosts(cluster)}; {cluster.describe_status()}")
        cluster.run_command("cluster", "force-recover", "--accept-data-loss", check=False)
        if poll_until(lambda: list_kept_emails(cluster), 15):
            return None
        deletions = [line for number in others for line in cluster.read_node_log(number).splitlines() if "Deleting" in line]
        return f"INBOX has {cluster.read_inbox(ADDRESS)}, and no node keeps the acknowledged email: {deletions}"


if __name__ == "__main__":
    run_main(run_scenario, __doc__, 22400)
