#!/usr/bin/env python3
"""`undo commit` on the first of two adopted commits leaves both committing permanently (replay-1; P7, UND-6, UND-8).

Trigger:  storage3 is killed. An undo and its revert are committed. The coordinator is recovered from storage3 and shard 1 from
          storage1, so both commits are adopted and wait for shard 0. The operator sends `undo commit`; `undo pause` and
          `undo resume` have the same effect. Shard 0 is then recovered from storage3. With --control, there is no `undo commit`.
Expected: "Several commits are finished oldest first" (docs/design/coordinator.md).
Got:      shard 0 never gets the second commit. Both undos stay `committing`, no command ends them, and no undo can be opened.
"""

import argparse
import sys
import time

sys.dont_write_bytecode = True
from cluster_harness import Cluster, log_progress, poll_until, run_main, wait_until
from undo_recovery_support import list_undo_states, recover_group, restart_without_quorum, run_with_script

ADDRESSES = [f"user{index}@example.org" for index in range(6)]


def wait_for_commits(cluster: Cluster) -> bool:
    return bool(poll_until(lambda: list_undo_states(cluster) == {"u1": "committed", "u2": "committed"}, 30, 3))


def send_action(cluster: Cluster, action: str) -> None:
    status, body = cluster.request_admin(3, f"/api/v1/undo/{action}", post_body=b"{}")
    log_progress(f"POST /undo/{action}: {status} {body[:160]!r}")


def run_scenario(arguments: argparse.Namespace) -> str | None:
    with Cluster(arguments.base_port, shard_count=2) as cluster:
        cluster.start_cluster()
        cluster.create_mailboxes(ADDRESSES)
        run_with_script(cluster, "discard;", "filter", "set")
        for address in ADDRESSES:
            cluster.deliver_email(address, "invoice")
        time.sleep(1)
        cluster.kill_nodes(3)
        run_with_script(cluster, "keep;", "undo", "run", "--yes", "--to", "filter:1", "--filter")
        cluster.run_command("undo", "run", "--yes", "--to", "filter:1", "--revert-undo", "u1")
        restart_without_quorum(cluster)
        recover_group(cluster, "coordinator", 3)
        recover_group(cluster, "1", 1)
        wait_until(lambda: len(list_undo_states(cluster)) == 2, 60, "the adoption of u1 and u2")
        if not arguments.control:
            send_action(cluster, "commit")
        recover_group(cluster, "0", 3)
        if wait_for_commits(cluster):
            return None
        for action in ("commit?id=u2", "pause", "resume", "commit", "abort"):
            send_action(cluster, action)
        if wait_for_commits(cluster):
            return None
        refusal = cluster.run_command("undo", "rewind", "--to", "filter:1", check=False)[1].get("error")
        return f"60 s after the recovery the undos are {list_undo_states(cluster)}; `undo rewind`: {refusal}"


if __name__ == "__main__":
    run_main(run_scenario, __doc__, 22400)
