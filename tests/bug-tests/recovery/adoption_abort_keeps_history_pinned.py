#!/usr/bin/env python3
"""An undo that an adoption aborts stays open on the shard, which then reclaims no history (salvage-5; STO-5, UND-2).

Trigger:  storage3 is killed, and u1 is committed. The coordinator is recovered from storage3, and the operator opens another
          filter repair. Then the shard returns, and the adoption of u1 aborts that undo. With --control, no other is opened.
Expected: no undo is open, so with a retention of 1 minute the address of a deleted mailbox is free within 4 minutes.
Got:      the shard never receives the abort, so its horizon stays at the aborted undo's rewind point.
"""

import argparse
import json
import sys
import time

sys.dont_write_bytecode = True
from cluster_harness import Cluster, SetupError, log_progress, poll_until, run_main, wait_until
from undo_recovery_support import list_undo_states, recover_group, restart_without_quorum, run_with_script

ADDRESS = "user@example.org"


def try_create_mailbox(cluster: Cluster) -> bool:
    try:
        cluster.create_mailboxes([ADDRESS])
        return True
    except SetupError as refusal:
        if "stays reserved" not in str(refusal):
            raise
        return False


def run_scenario(arguments: argparse.Namespace) -> str | None:
    with Cluster(arguments.base_port, settings={"storage.retention": "1m"}) as cluster:
        cluster.start_cluster()
        cluster.create_mailboxes([ADDRESS])
        cluster.run_command("snapshot", "create", "before")
        cluster.deliver_email(ADDRESS, "secret")
        time.sleep(1)
        cluster.kill_nodes(3)
        run_with_script(cluster, "keep;", "undo", "run", "--yes", "--to", "snapshot:before", "--filter")
        restart_without_quorum(cluster)
        recover_group(cluster, "coordinator", 3)
        if not arguments.control:
            cluster.request_admin(3, "/api/v1/undo/run",
                                  post_body=json.dumps({"to": "snapshot:before", "filter": "stop;", "commit": False}).encode())
            if list(list_undo_states(cluster).values()) != ["rewound"]:
                raise SetupError(f"no undo has been opened: {list_undo_states(cluster)}")
        recover_group(cluster, "0", 1)
        wait_until(lambda: list_undo_states(cluster).get("u1") == "committed", 60, "the adoption of u1")
        log_progress(list_undo_states(cluster))
        cluster.run_command("mailbox", "delete", ADDRESS)
        if poll_until(lambda: try_create_mailbox(cluster), 240, 10):
            log_progress("the deleted mailbox has been reclaimed")
            return None
        return f"the deleted mailbox is retained, with the undos {list_undo_states(cluster)}: {cluster.describe_status()}"


if __name__ == "__main__":
    run_main(run_scenario, __doc__, 22400)
