#!/usr/bin/env python3
"""Two emptied nodes of the previous release let a stale upgraded replica lead without a recovery (rebuild-2; P2, P3, IMP-3).

Trigger:  only storage3 of a 0.4.0 cluster is upgraded. It is killed and misses 5 emails. The other nodes lose their disks, and
          all three start on their installed releases. With --control, the emptied nodes start on this release.
          frozen: storage3 is paused instead of killed, so its fence stays lifted.
Expected: the shard waits for an original disk or a forced recovery (docs/design/replication.md, "The recovery fence").
Got:      it serves without the 5 emails, and gives their UIDs and EMAILIDs to other emails.
"""

import argparse
import shutil
import signal
import subprocess
import sys
import time

sys.dont_write_bytecode = True
from cluster_harness import LAUNCHER, Cluster, log_progress, poll_until, run_main, wait_until
from forced_recovery_during_upgrade_reuses_uids import describe_reuse
from forced_recovery_reuses_identifiers import ADDRESS, read_identifiers
from old_peer_reuses_uids_after_recovery import restart_nodes


def run_scenario(arguments: argparse.Namespace) -> str | None:
    old_launcher = subprocess.check_output([".ci/build-previous-release", "0.4.0"], text=True).strip().splitlines()[-1]
    with Cluster(arguments.base_port) as cluster:
        cluster.start_cluster(old_launcher)
        cluster.create_mailboxes([ADDRESS])
        restart_nodes(cluster, 3)
        cluster.wait_until_healthy()
        cluster.deliver_email(ADDRESS, "first")
        time.sleep(1)
        if arguments.scenario == "frozen":
            log_progress(f"storage{cluster.find_leader(0)} leads the shard")
            cluster.signal_node(3, signal.SIGSTOP)
            cluster.deliver_filler(ADDRESS, 20)  # Fills the socket buffers, in which storage3 would find the emails.
        else:
            cluster.kill_nodes(3)
        acknowledged = cluster.deliver_emails(ADDRESS, "before", 5)
        before = read_identifiers(cluster)
        cluster.kill_nodes(1, 2)
        if arguments.scenario == "frozen":
            cluster.signal_node(3, signal.SIGCONT)
        else:
            cluster.start_node(3)
        for number in (1, 2):
            shutil.rmtree(cluster.get_data_directory(number))
            cluster.start_node(number, launcher=LAUNCHER if arguments.control else old_launcher)
        wait_until(lambda: all(map(cluster.get_readiness, (1, 2, 3))), 90, "the start of the nodes")
        if not poll_until(lambda: cluster.try_deliver(ADDRESS, "after") == 250, 40, 1):
            log_progress(f"the shard waits: {cluster.describe_status(3)}")
            return None
        poll_until(lambda: cluster.is_healthy(3), 20)
        log_progress(cluster.describe_status(3))
        missing = acknowledged - set(cluster.read_inbox(ADDRESS).values())
        reuse = describe_reuse(before, read_identifiers(cluster))
        return f"the shard serves without {len(missing)} acknowledged emails; {reuse}" if missing else None


if __name__ == "__main__":
    run_main(run_scenario, __doc__, 22400,
             lambda parser: parser.add_argument("--scenario", choices=("killed", "frozen"), default="killed"))
