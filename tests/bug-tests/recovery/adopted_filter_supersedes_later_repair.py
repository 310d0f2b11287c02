#!/usr/bin/env python3
"""An adopted filter supersedes a repair that was set after it (epoch-1; UND-4, RUL-3).

Trigger:  storage3 is killed, and the operator sets `discard;`. The coordinator is recovered from storage3. The operator starts an
          undo with the filter `keep;` before the shard is recovered from storage1. With --control, it starts after the adoption.
Expected: the undo restores the discarded email and activates `keep;`.
Got:      it is committed and restores nothing. `discard;` stays active, and discards the next email.
"""

import argparse
import json
import sys
import time

sys.dont_write_bytecode = True
from cluster_harness import Cluster, SetupError, run_main, wait_until
from undo_recovery_support import list_undo_states, recover_group, restart_without_quorum, run_with_script

ADDRESS = "user@example.org"


def start_undo(cluster: Cluster) -> None:
    body = json.dumps({"to": "snapshot:before", "filter": "keep;"}).encode()
    http_status, response = cluster.request_admin(3, "/api/v1/undo/run", 30, body)
    if http_status not in (200, 201, 202):
        raise SetupError(f"the undo was refused with {http_status}: {response}")


def run_scenario(arguments: argparse.Namespace) -> str | None:
    with Cluster(arguments.base_port) as cluster:
        cluster.start_cluster()
        cluster.create_mailboxes([ADDRESS])
        cluster.run_command("snapshot", "create", "before")
        time.sleep(1)
        cluster.kill_nodes(3)
        run_with_script(cluster, "discard;", "filter", "set")
        cluster.deliver_email(ADDRESS, "invoice")
        restart_without_quorum(cluster)
        recover_group(cluster, "coordinator", 3)
        if not arguments.control:
            start_undo(cluster)
        recover_group(cluster, "0", 1)
        wait_until(lambda: cluster.run_command("filter", "show", "1", check=False)[0] == 0, 60, "the adoption of the filter")
        if arguments.control:
            start_undo(cluster)
        wait_until(lambda: "committed" in list_undo_states(cluster).values(), 90, "the commit")
        cluster.deliver_email(ADDRESS, "after-undo")
        missing = sorted({"invoice", "after-undo"} - set(cluster.read_inbox(ADDRESS).values()))
        return f"the undo with `keep;` is committed, and INBOX lacks {missing}" if missing else None


if __name__ == "__main__":
    run_main(run_scenario, __doc__, 22400)
