#!/usr/bin/env python3
"""A recovered shard repeats a staged commit before the paused commit that it waits for, and never finishes either (ledger-5; P7, CSD-1).

Trigger:  five storage nodes. A filter's repair has committed one stage. The commit of a later undo, which cancels a client, is paused. One
          replica of a shard goes down, the operator resumes, and commits the rest of the first undo. The other two replicas are then
          lost, and `cluster force-recover` restarts the shard from the first.
Expected: the shard repeats both commits, which restores a discarded email, and later undos work.
Got:      the catch-up waits for the staged commit, which waits for the paused one. The email stays discarded, and no undo begins.
Control:  the filter's repair has no stage.
"""

import contextlib
import sys
import time

sys.dont_write_bytecode = True
from commit_after_forced_recovery import SHARD_COUNT, choose_shard, replace_lost_nodes
from election_catch_up_awaits_paused_nested_commit import DOUBLING_COUNT, commit_and_pause, has_invoice, preview_undo, resume_commits
from local_cluster import AdminError, build_email, run_reproduction
from quorum_support import deliver_with_retries, get_status, log_progress, poll_until
from record_support import LoggedCluster

CLIENT_ADDRESS = "127.0.0.2"


def commit_undo(cluster: LoggedCluster, undo: dict, expected_state: str, **body: object) -> None:
    cluster.call_api("POST", f"/undo/commit?id={undo['id']}", {"repair_revision": undo["repair_revision"], **body})
    if (state := cluster.wait_for_undo(undo["id"])["state"]) != expected_state:
        raise RuntimeError(f"undo {undo['id']} is {state}, not {expected_state}")


def move_bulk_mail(cluster: LoggedCluster, address: str) -> None:
    """Moves so many messages from CLIENT_ADDRESS that a pause arrives before the end of their cutover."""
    with contextlib.closing(cluster.open_imap(address)) as session:
        session.require_ok("APPEND Sent", build_email("bulk"))
        session.require_ok("SELECT Sent")
        for _ in range(DOUBLING_COUNT):
            session.require_ok("COPY 1:* Sent")
    with contextlib.closing(cluster.open_imap(address, source_address=CLIENT_ADDRESS)) as session:
        session.require_ok("SELECT Sent")
        session.require_ok("MOVE 1:* Archive")


def reproduce_bug(options) -> str | None:
    with LoggedCluster(options.base_port, ("--set", "storage.memory=128MiB"), storage_node_count=5, shard_count=SHARD_COUNT) as cluster:
        (address, hijacked_address, staged_address, *_), survivor, lost_nodes = choose_shard(cluster)
        point = f"filter:{cluster.set_filter('discard;')}"
        deliver_with_retries(cluster, address, build_email("invoice"))
        move_bulk_mail(cluster, hijacked_address)
        repair = preview_undo(cluster, to=point, filter="keep;")
        if not options.control:
            commit_undo(cluster, repair, "staged", stage={"mailboxes": [staged_address]})
        paused = preview_undo(cluster, to=point, cancel_clients=[CLIENT_ADDRESS])
        commit_and_pause(cluster, paused)
        if cluster.call_api("GET", f"/undo?id={paused['id']}")["state"] != "committing":
            raise RuntimeError(f"the pause came after the cutover of {hijacked_address}")
        cluster.kill_nodes(survivor)
        resume_commits(cluster, paused)
        commit_undo(cluster, repair, "committed")
        if not has_invoice(cluster, address):
            raise RuntimeError(f"undo {repair['id']} has not restored the email")
        log_progress("both undos are committed")
        time.sleep(1)
        replace_lost_nodes(cluster, survivor, lost_nodes)
        log_progress("the shard is recovered")
        if poll_until(lambda: has_invoice(cluster, address), 120, 2):
            return None

        for undo in (paused, repair):
            for step in ("resume", "commit"):
                with contextlib.suppress(AdminError):
                    cluster.call_api("POST", f"/undo/{step}?id={undo['id']}", {})
        undo_id = cluster.call_api("POST", "/undo/run", {"to": point, "mailboxes": [address], "filter": "keep;"})["id"]
        if poll_until(lambda: has_invoice(cluster, address), 20, 2):
            return "the email was missing for 120 s, until the operator repeated the commands"
        status = cluster.call_api("GET", f"/undo?id={undo_id}")
        return (f"the email is still discarded; a new undo is {status['state']} with the blocked shards {status['blocked_shards']};"
                f" the cluster has the warnings {get_status(cluster).get('warnings')} and healthy={get_status(cluster)['healthy']}")


if __name__ == "__main__":
    run_reproduction(__doc__, reproduce_bug)
