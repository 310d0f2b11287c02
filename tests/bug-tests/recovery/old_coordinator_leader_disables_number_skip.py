#!/usr/bin/env python3
"""Once a node of the previous release has led a recovered coordinator, later recoveries reuse filter versions (rebuild-3; P1, P2).

Trigger:  a 0.4.0 cluster is recovered from its only upgraded node, storage3. The others rejoin empty on 0.4.0, and one of them
          leads the coordinator for a `filter set`. The upgrade ends. Later storage3 misses the filter `discard;`, the coordinator
          is recovered from it, and accepts `keep;` before the shard returns. With --control, the others rejoin on this release.
Expected: `keep;` skips 10,000 versions and becomes active on the shard.
Got:      it gets the version of `discard;`, so the shard ignores it and discards all mail.
"""

import argparse
import json
import shutil
import signal
import subprocess
import sys
import time

sys.dont_write_bytecode = True
from cluster_harness import LAUNCHER, Cluster, SetupError, log_progress, run_main, wait_until
from forced_recovery_during_upgrade_reuses_uids import upgrade_frontend
from old_peer_reuses_uids_after_recovery import restart_nodes
from undo_recovery_support import recover_group, restart_without_quorum, run_with_script

ADDRESS = "user@example.org"


def submit_filter(cluster: Cluster, number: int, source: str) -> None:
    """The status 503 means that the coordinator has the filter, and a shard does not yet."""
    http_status, body = cluster.request_admin(number, "/api/v1/filters", 30, json.dumps({"source": source}).encode())
    log_progress(f"POST /filters: {http_status} {body}")
    if http_status // 100 != 2 and http_status != 503:
        raise SetupError(f"storage{number} has not accepted the filter")


def run_scenario(arguments: argparse.Namespace) -> str | None:
    old_launcher = subprocess.check_output([".ci/build-previous-release", "0.4.0"], text=True).strip().splitlines()[-1]
    with Cluster(arguments.base_port) as cluster:
        cluster.start_cluster(old_launcher)
        cluster.create_mailboxes([ADDRESS])
        restart_nodes(cluster, 3)
        cluster.wait_until_healthy()
        cluster.kill_nodes(1, 2)
        cluster.force_recovery(3)
        for number in (1, 2):
            shutil.rmtree(cluster.get_data_directory(number))
            cluster.start_node(number, launcher=LAUNCHER if arguments.control else old_launcher)
        wait_until(lambda: cluster.get_status(1) and cluster.get_status(2), 90, "the start of the emptied nodes")
        time.sleep(10)
        if cluster.get_status(3)["coordinator_leader"] == "storage3":
            log_progress("pausing storage3 for an election")
            cluster.signal_node(3, signal.SIGSTOP)
        wait_until(lambda: cluster.get_status(1).get("coordinator_leader") in ("storage1", "storage2"), 60, "another leader")
        submit_filter(cluster, 1, "keep; stop;")
        cluster.signal_node(3, signal.SIGCONT)
        restart_nodes(cluster, 1, 2)
        upgrade_frontend(cluster)
        cluster.wait_until_healthy()
        time.sleep(3)

        cluster.kill_nodes(3)
        log_progress(f"`discard;` is version {run_with_script(cluster, 'discard;', 'filter', 'set')['version']}")
        restart_without_quorum(cluster)
        recover_group(cluster, "coordinator", 3)
        submit_filter(cluster, 3, "keep;")
        recover_group(cluster, "0", 1)
        time.sleep(10)
        cluster.deliver_email(ADDRESS, "invoice")
        log_progress(f"{cluster.describe_status()}; `filter list`: {cluster.run_command('filter', 'list')[1]}")
        return None if cluster.read_inbox(ADDRESS) else "the email is discarded, although the last filter is `keep;`"


if __name__ == "__main__":
    run_main(run_scenario, __doc__, 22400)
