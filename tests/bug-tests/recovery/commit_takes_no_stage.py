#!/usr/bin/env python3
"""An undo cannot be committed for a part of its mailboxes first.

Trigger:  a filter discards mail, and its repair is committed for one domain. A helpdesk undo and a fault follow: a node's
          restart (--scenario rest, abort), or a forced recovery from a node that has missed the stage (--scenario recovery).
          Then the rest is committed, or aborted and reverted. With --control, there is no fault.
Expected: only the stage is repaired and uses the repaired filter, until the rest follows. Every undo verifies.
Got:      `undo commit` refuses `--domain`.
"""

import argparse
import sys
import time

sys.dont_write_bytecode = True
from cluster_harness import Cluster, poll_until, run_main
from undo_recovery_support import list_undo_states, run_with_script

STAGED = [f"user{index}@canary.example" for index in range(3)]
OTHERS = [f"user{index}@example.org" for index in range(3)]


class Mismatch(Exception):
    pass


def deliver_to_all(cluster: Cluster, subject: str) -> None:
    for address in STAGED + OTHERS:
        cluster.deliver_email(address, subject)


def check_inboxes(cluster: Cluster, addresses: list[str], expected_subjects: list[str], phase: str) -> None:
    def list_differences() -> dict[str, list[str]]:
        subjects = {address: sorted(subject for subject in cluster.read_inbox(address).values() if subject.startswith("email"))
                    for address in addresses}
        return {address: found for address, found in subjects.items() if found != expected_subjects}

    if not poll_until(lambda: not list_differences(), 20, 1):
        raise Mismatch(f"{phase}: expected {expected_subjects}, got {list_differences()}")


def run_stages(cluster: Cluster, scenario: str, is_control: bool) -> None:
    run_with_script(cluster, "discard;", "filter", "set")
    deliver_to_all(cluster, "email1")
    cluster.run_command("undo", "rewind", "--to", "filter:1")
    revision = run_with_script(cluster, "keep;", "undo", "repair", "--filter")["repair_revision"]
    cluster.run_command("undo", "replay")
    loses_stage = scenario == "recovery" and not is_control
    if loses_stage:
        time.sleep(1)
        cluster.kill_nodes(3)
    cluster.run_command("undo", "commit", "--revision", revision, "--domain", "canary.example")
    if loses_stage:
        cluster.kill_nodes(1, 2)
        cluster.start_node(3)
        cluster.force_recovery(3)
        if not poll_until(lambda: cluster.get_status().get("serving") and list_undo_states(cluster) == {"u1": "staged"}, 60, 1):
            raise Mismatch(f"after the recovery, the undos are {list_undo_states(cluster)}")
        check_inboxes(cluster, STAGED, ["email1"], "after the recovery")
    elif not is_control:
        cluster.kill_nodes(1)
        cluster.start_node(1)
    deliver_to_all(cluster, "email2")
    check_inboxes(cluster, STAGED, ["email1", "email2"], "after the stage")
    check_inboxes(cluster, OTHERS, [], "after the stage")

    cluster.run_command("snapshot", "create", "staged")
    operation = cluster.run_command("mailbox", "purge", "--folder", "INBOX", "--older-than", "0s", "--mailbox", STAGED[0])[1]
    helpdesk_id = cluster.run_command("undo", "run", "--yes", "--to", "snapshot:staged", "--mailbox", STAGED[0], "--mailbox", OTHERS[0],
                                      "--cancel-operation", operation.get("operation_id") or operation["id"])[1]["id"]
    check_inboxes(cluster, STAGED, ["email1", "email2"], "after the helpdesk's undo")

    if scenario == "abort":
        cluster.run_command("undo", "abort")
        deliver_to_all(cluster, "email3")
        check_inboxes(cluster, STAGED, ["email1", "email2"], "after the abort")
        check_inboxes(cluster, OTHERS, [], "after the abort")
    else:
        cluster.run_command("undo", "commit", "--revision", revision, "--percent", 50)
        cluster.run_command("undo", "commit", "--revision", revision)
        deliver_to_all(cluster, "email3")
        check_inboxes(cluster, STAGED + OTHERS, ["email1", "email2", "email3"], "after the rest")
    for undo_id in ("u1", helpdesk_id):
        cluster.run_command("undo", "verify", "--id", undo_id)
        cluster.run_command("undo", "inspect", "--id", undo_id, "--mailbox", STAGED[0])
    cluster.run_command("undo", "run", "--yes", "--to", "filter:1", "--revert-undo", "u1")
    check_inboxes(cluster, STAGED[1:], ["email2"] if scenario == "abort" else ["email2", "email3"], "after the revert")


def run_scenario(arguments: argparse.Namespace) -> str | None:
    with Cluster(arguments.base_port, initial_node_count=4, shard_count=4) as cluster:
        cluster.start_cluster()
        cluster.create_mailboxes(STAGED + OTHERS)
        try:
            run_stages(cluster, arguments.scenario, arguments.control)
        except Mismatch as mismatch:
            return str(mismatch)
        return None


if __name__ == "__main__":
    run_main(run_scenario, __doc__, 22400,
             lambda parser: parser.add_argument("--scenario", choices=("rest", "abort", "recovery"), default="rest"))
