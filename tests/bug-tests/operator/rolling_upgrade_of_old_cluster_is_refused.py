#!/usr/bin/env python3
"""A node of this release must not serve beside 0.3.0 or earlier (rebuild-2, W9, B3, upgrade-2, upgrade-7).

Trigger:  storage3 and then the front-end of a cluster of the scenario's release are restarted on this release.
          unfinished: the storage nodes of a 0.3.0 cluster run 0.4.0, but the front-end does not, so the level is 3.
          paused: the other storage nodes of a 0.3.0 cluster are paused while storage3 starts.
          absent: the full stop of a 0.3.0 cluster ends without storage3, which returns after the rise.
          single: `cluster restart` of a 0.3.0 cluster with one storage node, which has no peer to refuse, must finish the upgrade.
          With --control, only the full stop happens.
Expected: the node exits, names the way to upgrade, and starts on its previous release again. One that could not ask refuses its peers.
          A full stop then keeps every email.
"""

import os
import signal
import subprocess
import sys

sys.dont_write_bytecode = True
from local_cluster import LAUNCHER, Cluster, build_previous_release, create_email, run_script, wait_until

ADDRESS = "user@example.org"
SCENARIOS = ("0.3.0", "0.2.0", "0.1.0", "unfinished", "paused", "absent", "single")


def start_beside_paused_peers(cluster: Cluster) -> subprocess.Popen:
    log_path = cluster.cluster_directory / "logs/storage3.log"
    cluster.run_json("cluster", "stop-node", "storage3")
    pids = [cluster.list_pids()[name] for name in ("storage1", "storage2")]
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
    start = cluster.start_command("cluster", "start-node", "storage3", launcher=LAUNCHER)

    def is_listening() -> bool:
        try:
            return cluster.send_request("GET", "/cluster?survey=false", port=cluster.get_admin_port(3), timeout=5)[0] == 200
        except OSError:
            return False

    wait_until(is_listening, 120, "the admin port of storage3")
    for pid in pids:
        os.kill(pid, signal.SIGCONT)
    wait_until(lambda: "too old" in log_path.read_text(), 60, "storage3 to refuse a peer")
    return start


def check_upgrade(arguments) -> str | None:
    scenario = "" if arguments.control else arguments.scenario
    first_launcher = build_previous_release(scenario if scenario.startswith("0.") else "0.3.0")
    with Cluster(arguments.base_port, launcher=first_launcher, storage_node_count=1 if scenario == "single" else 3) as cluster:
        cluster.create_mailboxes(ADDRESS)
        cluster.deliver_emails(ADDRESS, create_email("first"))
        if scenario == "unfinished":
            storage_launcher = build_previous_release("0.4.0")
            cluster.run_json("cluster", "restart", "storage1", "storage2", "storage3", launcher=storage_launcher)
        else:
            storage_launcher = cluster.launcher
        if scenario == "paused":
            start_beside_paused_peers(cluster).kill()
        elif scenario == "single":
            exit_status, result = cluster.run_command("cluster", "restart", launcher=LAUNCHER)
            if exit_status != 0:
                return f"`cluster restart` fails with {result}"
        elif scenario not in ("", "absent"):
            for name, launcher in (("storage3", storage_launcher), ("frontend1", cluster.launcher)):
                cluster.run_json("cluster", "stop-node", name)
                exit_status, result = cluster.run_command("cluster", "start-node", name, launcher=LAUNCHER)
                if exit_status == 0 or "stop every node" not in str(result):
                    return f"{name} starts on this release with {result}"
                cluster.run_json("cluster", "start-node", name, launcher=launcher)
        wait_until(lambda: not cluster.run_json("cluster", "status")["leaderless_shards"], 60, "a leader of each shard")
        cluster.deliver_emails(ADDRESS, create_email("second"))
        cluster.launcher = LAUNCHER
        if scenario == "absent":
            cluster.run_json("cluster", "down")
            cluster.start_without_storage3()
            cluster.run_json("cluster", "start-node", "storage3")
        else:
            cluster.upgrade_by_full_stop()
        wait_until(lambda: cluster.run_json("cluster", "status")["healthy"], 120, "a healthy cluster")
        subjects = cluster.list_subjects(ADDRESS)
        return None if subjects == {"INBOX": ["first", "second"]} else f"the mailbox has {subjects}"


run_script(check_upgrade, 27400, scenarios=SCENARIOS)
