#!/usr/bin/env python3
"""Two emptied nodes of the previous release must not follow a deposed leader that was paused (rebuild-2; P2, P3).

Trigger:  only the shard's leader of a 0.4.0 cluster is upgraded. It is paused, cut off, and misses 5 emails. The other nodes lose
          their disks and start on 0.4.0. Then the leader continues. With --control, the emptied nodes start on this release.
          old-leader: a node without a replica of the shard is upgraded instead, so the leader runs 0.4.0 too.
          old-replica: likewise, and the leader is killed and restarted on 0.4.0 instead of continued.
          old-leader-only, old-replica-only: like those, but the emptied nodes start on this release.
          In these four scenarios, --control also upgrades the leader.
Expected: the shard waits for an original disk or a forced recovery (docs/design/replication.md, "The recovery fence").
Needs root, nftables and `unshare` with a network namespace.
"""

import argparse
import shutil
import signal
import subprocess
import sys
import time

sys.dont_write_bytecode = True
from cluster_harness import LAUNCHER, Cluster, log_progress, poll_until, run_main, wait_until
from forced_recovery_reuses_identifiers import ADDRESS
from old_peer_reuses_uids_after_recovery import restart_nodes
from upgrade_locks_out_running_frontend import enter_network_namespace

SCENARIOS = ("upgraded-leader", "old-leader", "old-replica", "old-leader-only", "old-replica-only")


def run_scenario(arguments: argparse.Namespace) -> str | None:
    old_launcher = subprocess.check_output([".ci/build-previous-release", "0.4.0"], text=True).strip().splitlines()[-1]
    enter_network_namespace()
    with Cluster(arguments.base_port, 5, settings={"cluster.election_timeout": "1s"}) as cluster:
        cluster.start_cluster(old_launcher)
        cluster.create_mailboxes([ADDRESS])
        time.sleep(5)
        leader = wait_until(lambda: cluster.find_leader(0), 30, "a leader")
        groups = {number: cluster.get_data_directory(number) / "raft/groups/shard-0" for number in cluster.seed_numbers}
        followers = [number for number, directory in groups.items() if number != leader and directory.exists()]
        other_number = min(groups.keys() - {leader, *followers})
        is_leader_upgraded = arguments.scenario == "upgraded-leader" or arguments.control
        restart_nodes(cluster, leader if is_leader_upgraded else other_number)
        cluster.wait_until_healthy()
        wait_until(lambda: cluster.find_leader(0) == leader, 60, f"storage{leader} to lead again")
        cluster.deliver_email(ADDRESS, "first")
        cluster.signal_node(leader, signal.SIGSTOP)
        # The leader would otherwise find the later term in its socket buffers.
        subprocess.run(["nft", "-f", "-"], text=True, check=True, input=(
            "table inet pause {\n chain input {\n type filter hook input priority 0;\n"
            f" tcp dport {arguments.base_port + 10 * leader} reject with tcp reset\n }}\n}}\n"))
        acknowledged = cluster.deliver_emails(ADDRESS, "before", 5)
        cluster.kill_nodes(*followers)
        launcher = LAUNCHER if arguments.control or arguments.scenario.endswith("-only") else old_launcher
        for number in followers:
            shutil.rmtree(cluster.get_data_directory(number))
            cluster.start_node(number, launcher=launcher)
        wait_until(lambda: all(groups[number].exists() for number in followers), 90, "the empty replicas")
        subprocess.run(["nft", "delete", "table", "inet", "pause"], check=True)
        if arguments.scenario.startswith("old-replica"):
            cluster.kill_nodes(leader)
            cluster.start_node(leader, launcher=LAUNCHER if is_leader_upgraded else old_launcher)
        else:
            # After a pause of 4.5 s, the timer of SOFAJRaft would depose the leader as soon as it continues.
            cluster.signal_node(leader, signal.SIGCONT)
        if not poll_until(lambda: cluster.try_deliver(ADDRESS, "after") == 250, 30, 1):
            log_progress(f"the shard waits: {cluster.describe_status(leader)}")
            return None
        missing = acknowledged - set(cluster.read_inbox(ADDRESS).values())
        return f"the shard serves without {len(missing)} acknowledged emails" if missing else None


if __name__ == "__main__":
    run_main(run_scenario, __doc__, 22400,
             lambda parser: parser.add_argument("--scenario", choices=SCENARIOS, default="upgraded-leader"))
