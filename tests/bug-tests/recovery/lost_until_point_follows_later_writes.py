#!/usr/bin/env python3
"""A lost snapshot or filter version gets a position after the recovery that lost it (salvage-3; P1, UND-3, UND-11).

Trigger:  storage3 is killed, and the operator sets a filter and creates a snapshot. Shard 0 is recovered from storage3, and a
          client appends an email. Then a new undo cancels that client's writes `--until` the filter or the snapshot.
          adopted-filter: the coordinator is recovered from storage3 too, and adopts the filter when shard 1 returns.
          With --control, it is recovered from the current storage1.
          snapshot, filter: the survivor restarts and needs a second recovery before the current coordinator returns.
          With --control, it does not restart.
Expected: the email stays, because it was appended after the point and after the recovery that lost the point.
Got:      the point has the position of the adoption or of the last recovery, and the undo removes the email.
"""

import argparse
import sys
import time

sys.dont_write_bytecode = True
from cluster_harness import Cluster, SetupError, run_main, wait_until
from repeated_commit_cancels_later_writes import ADDRESS, list_subjects
from undo_recovery_support import recover_group, recover_shard_before_catch_up, restart_without_quorum, run_with_script


def append_email(cluster: Cluster, subject: str) -> None:
    with cluster.open_session(ADDRESS) as session:
        if session.append("Sent", None, None, f"Subject: {subject}\r\n\r\nBody.\r\n".encode())[0] != "OK":
            raise SetupError(f"the APPEND of {subject} was refused")


def append_after_recovery(cluster: Cluster) -> None:
    cluster.read_inbox(ADDRESS)
    time.sleep(5)
    append_email(cluster, "genuine")


def run_scenario(arguments: argparse.Namespace) -> str | None:
    with Cluster(arguments.base_port, shard_count=2) as cluster:
        cluster.start_cluster()
        cluster.create_mailboxes([ADDRESS])
        shard = cluster.run_command("mailbox", "show", ADDRESS)[1]["shard"]
        cluster.run_command("snapshot", "create", "start")
        append_email(cluster, "forged")
        time.sleep(1)
        cluster.kill_nodes(3)
        run_with_script(cluster, "keep;", "filter", "set")
        cluster.run_command("snapshot", "create", "end")
        restart_without_quorum(cluster)
        if arguments.scenario == "adopted-filter":
            recover_group(cluster, "coordinator", 1 if arguments.control else 3)
            recover_group(cluster, str(shard), 3)
            append_after_recovery(cluster)
        else:
            recover_group(cluster, "coordinator", 1)
            with recover_shard_before_catch_up(cluster, shard, 3):
                append_after_recovery(cluster)
                if not arguments.control:
                    cluster.kill_nodes(1)
            if not arguments.control:
                cluster.kill_nodes(3)
                cluster.start_node(1)
                cluster.wait_until_leaderless(1)
                recover_group(cluster, "coordinator", 1)
                cluster.start_node(3)
                wait_until(lambda: "it was the only voter" in cluster.describe_status(1), 60, "the replica of storage3")
                recover_group(cluster, str(shard), 3)
        recover_group(cluster, str(1 - shard), 1)
        time.sleep(10)
        if len(list_subjects(cluster, "Sent")) != 2:
            raise SetupError("Sent lacks an email before the undo")
        point = "snapshot:end" if arguments.scenario == "snapshot" else "filter:1"
        cluster.run_command("undo", "run", "--yes", "--to", "snapshot:start", "--until", point, "--cancel-client", "127.0.0.1")
        subjects = {folder: list_subjects(cluster, folder) for folder in ("Sent", "Junk")}
        return None if subjects["Sent"] == [b"Subject: genuine"] else f"`--until {point}` has left {subjects}"


if __name__ == "__main__":
    run_main(run_scenario, __doc__, 22400, lambda parser: parser.add_argument(
        "--scenario", choices=("adopted-filter", "snapshot", "filter"), default="adopted-filter"))
