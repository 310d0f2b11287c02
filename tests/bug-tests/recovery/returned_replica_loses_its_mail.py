#!/usr/bin/env python3
"""After a forced recovery and a rebuild, a returning node erases the only copy of the lost mail (gaps-1; REP-6).

Trigger:  5 nodes. One replica of the shard is killed, and the other two acknowledge an email and are killed. The shard is
          recovered by force from the first. After `cluster.rebuild_delay` it is rebuilt on the two remaining nodes. Then
          the two old nodes return. With --control, they return before the delay has passed.
          upgrade: the cluster runs 0.4.0, and only the two old nodes return on this release.
Expected: their replicas keep their data until `cluster force-recover` is repeated, which writes the email to a file.
Got:      both nodes delete their replicas at the start, because the shard "has moved".
"""

import argparse
import subprocess
import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
from cluster_harness import LAUNCHER, Cluster, log_progress, poll_until, run_main, wait_until

ADDRESS = "user@example.org"
NODES = (1, 2, 3, 4, 5)


def list_hosts(cluster: Cluster) -> list[int]:
    return [number for number in NODES if (cluster.get_data_directory(number) / "raft/groups/shard-0").exists()]


def list_kept_emails(cluster: Cluster) -> list[Path]:
    return [path for path in cluster.directory.glob("storage*/shards/kept/*/*/cur/*") if b"Subject: lost" in path.read_bytes()]


def run_scenario(arguments: argparse.Namespace) -> str | None:
    launcher = LAUNCHER
    if arguments.scenario == "upgrade":
        launcher = subprocess.check_output([".ci/build-previous-release", "0.4.0"], text=True).strip().splitlines()[-1]
    with Cluster(arguments.base_port, 5, settings={"cluster.rebuild_delay": "10m" if arguments.control else "20s"}) as cluster:
        cluster.start_cluster(launcher)
        cluster.create_mailboxes([ADDRESS])
        cluster.deliver_email(ADDRESS, "first")
        time.sleep(1)
        survivor, *others = list_hosts(cluster)
        cluster.kill_nodes(survivor)
        cluster.deliver_email(ADDRESS, "lost")
        cluster.kill_nodes(*others)
        cluster.start_node(survivor, launcher=launcher)
        wait_until(lambda: cluster.get_status(survivor).get("leaderless_shards"), 60, "a leaderless shard")
        time.sleep(5)
        _, plan = cluster.run_command("cluster", "force-recover", "--accept-data-loss", number=survivor, launcher=launcher)
        log_progress(f"`cluster force-recover`: {plan}")
        cluster.deliver_email(ADDRESS, "after")
        if not arguments.control:
            wait_until(lambda: len(list_hosts(cluster)) == 5 and cluster.get_status()["moving_shards"] == 0, 120, "the rebuild")
            time.sleep(3)
        for number in others:
            cluster.start_node(number)
        poll_until(lambda: "history conflicts" in cluster.describe_status() or cluster.is_healthy(), 60)
        time.sleep(5)
        log_progress(f"hosts: {list_hosts(cluster)}; {cluster.describe_status()}")
        if arguments.scenario == "upgrade":
            for number in sorted(set(NODES) - set(others)):
                cluster.stop_node(number)
                cluster.start_node(number)
                wait_until(lambda: cluster.get_readiness(number), 60, f"the start of storage{number}")
            poll_until(lambda: list_kept_emails(cluster), 30)
            log_progress(f"hosts: {list_hosts(cluster)}; {len(list_kept_emails(cluster))} kept copies")
        log_progress(str(cluster.run_command("cluster", "force-recover", "--accept-data-loss", check=False)))
        if poll_until(lambda: list_kept_emails(cluster), 15) or set(others) & set(list_hosts(cluster)):
            return None
        deletions = [line for number in others for line in cluster.read_node_log(number).splitlines() if "Deleting" in line]
        return f"no node has the acknowledged email any more: {deletions}"


if __name__ == "__main__":
    run_main(run_scenario, __doc__, 22400,
             lambda parser: parser.add_argument("--scenario", choices=("current", "upgrade"), default="current"))
