#!/usr/bin/env python3
"""A recovered coordinator does not adopt a lost snapshot once it has completed a new one (salvage-4; P2, UND-2, UND-3).

Trigger:  storage3 is killed, the snapshot `deploy` is created, and an invoice arrives. The coordinator is recovered from
          storage3, and accepts the snapshot `recovered`. Then the shard returns with all its entries. The operator creates
          `deploy` if that name is free, and later undoes a wave of spam back to it. With --control, `recovered` is left out.
Expected: `deploy` is listed again and its name is refused, or else it marks the time of its new creation.
Got:      it is created anew but keeps its old position on the shard, so the undo discards the invoice too.
"""

import argparse
import json
import sys
import time

sys.dont_write_bytecode = True
from cluster_harness import Cluster, SetupError, log_progress, run_main
from undo_recovery_support import recover_group, restart_without_quorum, run_with_script

ADDRESS = "user@example.org"


def list_snapshot_names(cluster: Cluster) -> list[str]:
    return [snapshot["name"] for snapshot in cluster.run_command("snapshot", "list")[1]["snapshots"]]


def run_scenario(arguments: argparse.Namespace) -> str | None:
    with Cluster(arguments.base_port) as cluster:
        cluster.start_cluster()
        cluster.create_mailboxes([ADDRESS])
        time.sleep(1)
        cluster.kill_nodes(3)
        cluster.run_command("snapshot", "create", "deploy")
        cluster.deliver_email(ADDRESS, "invoice")
        restart_without_quorum(cluster)
        recover_group(cluster, "coordinator", 3)
        if not arguments.control:
            cluster.request_admin(3, "/api/v1/snapshots", post_body=json.dumps({"name": "recovered"}).encode())
            if list_snapshot_names(cluster) != ["recovered"]:
                raise SetupError("the coordinator has not accepted the snapshot `recovered`")
        recover_group(cluster, "0", 1)
        time.sleep(10)
        names = list_snapshot_names(cluster)
        log_progress(f"`snapshot list`: {names}")
        if "deploy" in names:
            return None
        cluster.run_command("snapshot", "create", "deploy")
        cluster.deliver_email(ADDRESS, "spam")
        run_with_script(
            cluster, "discard;", "undo", "run", "--yes", "--to", "snapshot:deploy", "--domain", "example.org", "--filter")
        subjects = list(cluster.read_inbox(ADDRESS).values())
        return None if subjects == ["invoice"] else f"INBOX has {subjects}, although the invoice preceded `snapshot create deploy`"


if __name__ == "__main__":
    run_main(run_scenario, __doc__, 22400)
