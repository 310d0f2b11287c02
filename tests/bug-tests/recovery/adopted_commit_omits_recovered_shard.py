#!/usr/bin/env python3
"""A commit that a recovered coordinator adopts never reaches a shard that has lost it too (record-1; P5, P7, UND-7).

Trigger:  in a cluster of four nodes, storage3 is killed. An undo restores discarded mail. It is followed by `undo verify`
          (--scenario verified) or by its revert (--scenario reverted). storage1 and storage2 are lost, storage3 returns,
          and a plain `cluster force-recover` recovers the coordinator and one shard from it. The other shards are current.
          With --control, nothing follows the commit.
Expected: "The undo is finished on every shard" (docs/design/coordinator.md), and later undos work.
Got:      verified: the undo is listed as committed, but one shard's mailboxes stay on the old timeline.
          reverted: the revert stays `committing` permanently, so no undo can be opened again.
"""

import argparse
import sys
import time

sys.dont_write_bytecode = True
from cluster_harness import Cluster, SetupError, log_progress, poll_until, run_main, wait_until
from undo_recovery_support import run_with_script

ADDRESSES = [f"user{index}@example.org" for index in range(20)]


def list_unrepaired_addresses(cluster: Cluster) -> list[str]:
    return [address for address in ADDRESSES if "invoice" not in cluster.read_inbox(address).values()]


def list_undo_states(cluster: Cluster) -> list[str]:
    return [undo["state"] for undo in cluster.run_command("undo", "list", check=False)[1].get("undos", [])]


def run_scenario(arguments: argparse.Namespace) -> str | None:
    scenario = "control" if arguments.control else arguments.scenario
    with Cluster(arguments.base_port, initial_node_count=4, shard_count=4) as cluster:
        cluster.start_cluster()
        cluster.create_mailboxes(ADDRESSES)
        run_with_script(cluster, "discard;", "filter", "set")
        for address in ADDRESSES:
            cluster.deliver_email(address, "invoice")
        time.sleep(1)
        cluster.kill_nodes(3)
        run_with_script(cluster, "keep;", "undo", "run", "--yes", "--to", "filter:1", "--filter")
        if list_unrepaired_addresses(cluster):
            raise SetupError("the undo did not restore every email")
        if scenario == "verified":
            cluster.run_command("undo", "verify")
        elif scenario == "reverted":
            cluster.run_command("undo", "run", "--yes", "--to", "filter:1", "--revert-undo", "u1")
        cluster.kill_nodes(1, 2)
        cluster.start_node(3)
        cluster.force_recovery(3)
        wait_until(lambda: cluster.get_status().get("serving") and list_undo_states(cluster), 90, "the adoption of an undo")
        if not poll_until(lambda: set(list_undo_states(cluster)) == {"committed"}, 60, 3):
            cluster.request_admin(3, "/api/v1/undo/commit", post_body=b"{}")
            time.sleep(5)
            for command in (("status",), ("abort",), ("rewind", "--to", "filter:1")):
                log_progress(f"`undo {command[0]}`: {cluster.run_command('undo', *command, check=False)}")
            return f"60 s after the recovery and after `undo commit`, the undos are {list_undo_states(cluster)}"
        if scenario == "reverted" or poll_until(lambda: not list_unrepaired_addresses(cluster), 60, 3):
            return None
        log_progress(f"`undo verify`: {cluster.run_command('undo', 'verify', check=False)}")
        log_progress(cluster.describe_status())
        return f"u1 is listed as committed, but {list_unrepaired_addresses(cluster)} lack the email that it restored"


if __name__ == "__main__":
    run_main(run_scenario, __doc__, 22400,
             lambda parser: parser.add_argument("--scenario", choices=("verified", "reverted"), default="verified"))
