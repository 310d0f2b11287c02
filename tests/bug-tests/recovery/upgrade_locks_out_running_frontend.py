#!/usr/bin/env python3
"""The feature level rises while a front-end of the old release is up and serving (record-6; UPG-1, REP-1).

Trigger:  the storage nodes of a 0.4.0 cluster are upgraded, and the front-end is not yet. For 15 s, the front-end cannot reach
          one storage node, the coordinator's leader. Needs root, nftables, `setpriv` and `unshare` with a network namespace.
          With --control, the link to a follower of the coordinator fails instead.
Expected: the level rises "once every running node has the new release" (docs/guide/upgrading.md), and mail keeps flowing.
Got:      the level rises irreversibly. Every storage node refuses the front-end, which still passes `/readyz`.
"""

import argparse
import os
import signal
import subprocess
import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
from cluster_harness import Cluster, log_progress, poll_until, run_main, wait_until

ADDRESSES = [f"user{index}@example.org" for index in range(6)]
FRONTEND_GROUP_ID = 54321


def enter_network_namespace() -> None:
    if not os.environ.get("IN_NETWORK_NAMESPACE"):
        subprocess.run(["unshare", "--net", "true"], check=True)
        os.execvpe("unshare", ["unshare", "--net", sys.executable, *sys.argv], os.environ | {"IN_NETWORK_NAMESPACE": "1"})
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


def restart_frontend_with_group_id(cluster: Cluster, launcher: Path) -> None:
    """The group id lets nftables tell the front-end's packets from those of the storage nodes."""
    wrapper = cluster.directory / "frontend-launcher"
    wrapper.write_text(f'#!/bin/sh\nexec setpriv --regid {FRONTEND_GROUP_ID} --keep-groups "{launcher}" "$@"\n')
    wrapper.chmod(0o700)
    cluster.stop_process("frontend", signal.SIGTERM)
    cluster.start_frontend(wrapper)
    wait_until(lambda: cluster.get_readiness(0) == 200, 60, "the front-end")


def run_scenario(arguments: argparse.Namespace) -> str | None:
    old_launcher = arguments.previous_launcher or Path(
        subprocess.check_output([".ci/build-previous-release", "0.4.0"], text=True).strip())
    enter_network_namespace()
    with Cluster(arguments.base_port, shard_count=3) as cluster:
        cluster.start_cluster(old_launcher)
        restart_frontend_with_group_id(cluster, old_launcher)
        for number in (1, 2, 3):
            cluster.stop_node(number)
            cluster.start_node(number)
            wait_until(lambda: cluster.get_readiness(number) == 200 and cluster.is_healthy(), 90, f"storage{number}")
        cluster.create_mailboxes(ADDRESSES)
        cluster.deliver_email(ADDRESSES[0], "before")
        leader = int(cluster.get_status()["coordinator_leader"].removeprefix("storage"))
        port = arguments.base_port + 10 * (leader % 3 + 1 if arguments.control else leader)
        subprocess.run(["nft", "-f", "-"], text=True, check=True, input=(
            "table inet upgrade {\n chain output {\n type filter hook output priority 0;\n"
            f" meta skgid {FRONTEND_GROUP_ID} tcp dport {port} drop\n }}\n}}\n"))
        for _ in range(5):
            time.sleep(3)
            status = cluster.get_status()
            log_progress(f"feature_level={status['feature_level']} healthy={status['healthy']}")
        subprocess.run(["nft", "delete", "table", "inet", "upgrade"], check=True)
        if poll_until(lambda: any(cluster.try_deliver(address, "after") == 250 for address in ADDRESSES), 120, 1):
            return None
        return (f"no delivery succeeded within 120 s of the link's return; the front-end's /readyz is"
                f" {cluster.get_readiness(0)}; {cluster.describe_status()}")


if __name__ == "__main__":
    run_main(run_scenario, __doc__, 22900, lambda parser: parser.add_argument(
        "--previous-launcher", type=Path, help="bin/mailrewind of release 0.4.0; by default it is built"))
