#!/usr/bin/env python3
"""UIDVALIDITY falls if the survivor of a forced recovery is lost before any other replica has contacted it (proof-5).

Trigger:  the shard is recovered by force from storage3, and a client reads its new UIDVALIDITY. storage3 is lost, the front-end
          restarts, and the other nodes return.
          resumed: the operator runs `cluster resume`. emptied: storage3 starts with an empty disk.
          second-frontend: as resumed, but the front-end is lost too, and one that started before the recovery takes over.
          With --control, the operator runs `cluster force-recover` instead.
Expected: the UIDVALIDITY of INBOX never falls (RFC 9051, section 2.3.1.1).
Got:      it returns to its value from before the recovery.
"""

import argparse
import shutil
import signal
import sys
import time

sys.dont_write_bytecode = True
from cluster_harness import HOST, Cluster, run_main, wait_until
from recovery_from_conflicting_majority_is_not_lossy import ADDRESS, read_uid_validity


def start_second_frontend(cluster: Cluster) -> None:
    configuration = {"role": "frontend", "listeners": [{"protocol": "imap", "listen": f"{HOST}:{cluster.base_port + 5}"}],
                     "admin": {"listen": f"{HOST}:{cluster.base_port + 4}"}}
    cluster.start_process("frontend2", configuration, {})
    wait_until(lambda: any(node["name"] == "frontend2" for node in cluster.get_status().get("nodes", [])), 60, "frontend2")


def run_scenario(arguments: argparse.Namespace) -> str | None:
    with Cluster(arguments.base_port) as cluster:
        cluster.start_cluster()
        cluster.create_mailboxes([ADDRESS])
        cluster.deliver_email(ADDRESS, "shared")
        if arguments.scenario == "second-frontend":
            start_second_frontend(cluster)
        time.sleep(1)
        cluster.kill_nodes(1, 2)
        cluster.wait_until_leaderless(3)
        cluster.run_command("cluster", "force-recover", "--accept-data-loss")
        cluster.read_inbox(ADDRESS)
        recovered_value = read_uid_validity(cluster)
        cluster.kill_nodes(3)
        cluster.stop_process("frontend", signal.SIGKILL)
        if arguments.scenario == "second-frontend":
            cluster.stop_process("frontend2", signal.SIGKILL)
            shutil.rmtree(cluster.directory / "frontend")
            (cluster.directory / "frontend2").rename(cluster.directory / "frontend")
        cluster.start_frontend()
        for number in (1, 2):
            cluster.start_node(number)
        cluster.wait_until_leaderless(1, 2)
        if arguments.control:
            cluster.run_command("cluster", "force-recover", "--accept-data-loss")
        elif arguments.scenario != "emptied":
            cluster.resume_cluster()
        else:
            shutil.rmtree(cluster.get_data_directory(3))
            cluster.start_node(3)
        cluster.read_inbox(ADDRESS)
        final_value = read_uid_validity(cluster)
        return None if final_value > recovered_value else f"UIDVALIDITY was {recovered_value}, and is now {final_value}"


if __name__ == "__main__":
    run_main(run_scenario, __doc__, 22400, lambda parser: parser.add_argument(
        "--scenario", choices=("resumed", "emptied", "second-frontend"), default="resumed"))
