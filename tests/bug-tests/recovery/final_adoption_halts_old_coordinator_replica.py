#!/usr/bin/env python3
"""A coordinator that is recovered during an upgrade logs a field that halts its replicas on 0.4.0 (final-1).

Trigger:  storage1 and storage3 are upgraded, and storage2 runs 0.4.0. The coordinator is recovered from storage3, which lacks a snapshot.
          The shard resumes with it. With --control, no snapshot is created. PREVIOUS_LAUNCHER names a build of 0.4.0.
Expected: storage2 rejoins every group, and the cluster becomes healthy (docs/guide/upgrading.md: it "serves as before").
Got:      its coordinator replica halts at field 491 of CatchUpStatus.
"""

import argparse
import os
import shutil
import subprocess
import sys
import time

sys.dont_write_bytecode = True
from cluster_harness import Cluster, log_progress, poll_until, run_main, wait_until
from old_peer_reuses_uids_after_recovery import restart_nodes
from undo_recovery_support import recover_group, restart_without_quorum

ADDRESS = "user@example.org"
RETENTION_SECONDS = 40


def run_scenario(arguments: argparse.Namespace) -> str | None:
    old_launcher = os.environ.get("PREVIOUS_LAUNCHER") or subprocess.check_output(
        [".ci/build-previous-release", "0.4.0"], text=True).strip().splitlines()[-1]
    with Cluster(arguments.base_port, settings={"storage.retention": f"{RETENTION_SECONDS}s"}) as cluster:
        cluster.start_cluster(old_launcher)
        cluster.create_mailboxes([ADDRESS])
        cluster.deliver_email(ADDRESS, "expired")
        time.sleep(RETENTION_SECONDS)  # Field 491 is omitted until the shard's horizon has moved.
        restart_nodes(cluster, 1, 3)
        cluster.wait_until_healthy()
        cluster.kill_nodes(3)
        if not arguments.control:
            cluster.run_command("snapshot", "create", "nightly")
        restart_without_quorum(cluster)
        recover_group(cluster, "coordinator", 3)
        shutil.rmtree(cluster.get_data_directory(2))
        cluster.start_node(2, launcher=old_launcher)
        wait_until(lambda: cluster.get_status(2), 90, "the start of storage2")
        time.sleep(20)
        is_healthy = poll_until(lambda: cluster.is_healthy(3), 20)
        log_progress(f"{cluster.describe_status()}; {cluster.run_command('snapshot', 'list')[1]}")
        halts = [line for line in cluster.read_node_log(2).splitlines() if "has the unknown" in line]
        return f"storage2 logs {halts[0]!r}; healthy: {bool(is_healthy)}" if halts else None


if __name__ == "__main__":
    run_main(run_scenario, __doc__, 22400)
