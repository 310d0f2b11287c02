#!/usr/bin/env python3
"""A shard that is recovered into a paused commit of one mailbox never finishes the wider commit, or any later undo (election-1; P7).

Trigger:  five storage nodes. The commit of one mailbox overtakes a cluster-wide one, and the operator pauses it. One replica of the shard
          goes down, the operator resumes, and both undos are committed. The other two replicas are then lost, and
          `cluster force-recover` restarts the shard from the first.
Expected: the shard repeats both commits, which restores a discarded email, and later undos work.
Got:      the catch-up waits for the cluster-wide commit, which waits for the paused one. The email stays discarded, and no undo begins.
Control:  the commit of the one mailbox begins after the recovered replica has gone down.
"""

import contextlib
import sys
import time

sys.dont_write_bytecode = True
from commit_after_forced_recovery import SHARD_COUNT, choose_shard, replace_lost_nodes
from local_cluster import AdminError, LocalCluster, build_email, run_reproduction
from quorum_support import deliver_with_retries, get_status, log_progress, poll_until

DOUBLING_COUNT = 15
CANCELLED_ADDRESS = "127.0.0.3"


def preview_undo(cluster: LocalCluster, **request: object) -> dict:
    status = cluster.run_undo(commit=False, **request)
    if status["state"] != "replayed":
        raise RuntimeError(f"the replay has failed: {status}")
    return status


def commit_and_pause(cluster: LocalCluster, undo: dict) -> None:
    cluster.call_api("POST", f"/undo/commit?id={undo['id']}", {"repair_revision": undo["repair_revision"]})
    cluster.call_api("POST", f"/undo/pause?id={undo['id']}", {})
    time.sleep(2)


def resume_commits(cluster: LocalCluster, *undos: dict) -> None:
    for undo in undos:
        cluster.call_api("POST", f"/undo/resume?id={undo['id']}", {})
    for undo in undos:
        if (state := cluster.wait_for_undo(undo["id"])["state"]) != "committed":
            raise RuntimeError(f"undo {undo['id']} is {state} after `undo resume`")


def has_invoice(cluster: LocalCluster, address: str) -> bool:
    with contextlib.suppress(OSError, RuntimeError), contextlib.closing(cluster.open_imap(address)) as session:
        return any(message.get("subject") == "invoice" for message in session.list_messages("INBOX"))
    return False


def pause_wide_commit(cluster: LocalCluster, address: str) -> tuple[int, dict, dict]:
    """Returns the faulty filter's version, a cluster-wide undo that is paused in its commit, and a replayed undo of `address`."""
    blocking = cluster.replay_cancelled_move(address, DOUBLING_COUNT)
    version = cluster.set_filter("discard;")
    deliver_with_retries(cluster, address, build_email("invoice"))
    with contextlib.closing(cluster.open_imap(address, source_address=CANCELLED_ADDRESS)) as session:
        session.require_ok("SELECT Archive")
        session.require_ok("STORE 1:* +FLAGS.SILENT (\\Flagged)")
    wide = preview_undo(cluster, to=f"filter:{version}", filter="keep;")
    nested = preview_undo(cluster, to=f"filter:{version}", mailboxes=[address], cancel_clients=[CANCELLED_ADDRESS])

    # Behind another commit, the wide one is certain to be paused before it reaches the mailbox.
    commit_and_pause(cluster, blocking)
    commit_and_pause(cluster, wide)
    resume_commits(cluster, blocking)
    time.sleep(2)
    return version, wide, nested


def reproduce_bug(options) -> str | None:
    with LocalCluster(options.base_port, ("--set", "storage.memory=128MiB"), storage_node_count=5, shard_count=SHARD_COUNT) as cluster:
        addresses, survivor, lost_nodes = choose_shard(cluster)
        address = addresses[0]
        version, wide, nested = pause_wide_commit(cluster, address)
        if options.control:
            cluster.kill_nodes(survivor)
        commit_and_pause(cluster, nested)
        if has_invoice(cluster, address) or cluster.call_api("GET", f"/undo?id={nested['id']}")["state"] != "committing":
            raise RuntimeError(f"a pause came after the cutover of {address}")
        if not options.control:
            cluster.kill_nodes(survivor)
        resume_commits(cluster, wide, nested)
        if not has_invoice(cluster, address):
            raise RuntimeError(f"undo {wide['id']} has not restored the email")
        log_progress("both undos are committed")
        time.sleep(1)
        replace_lost_nodes(cluster, survivor, lost_nodes)
        log_progress("the shard is recovered")
        if poll_until(lambda: has_invoice(cluster, address), 120, 2):
            return None

        for undo in (nested, wide):
            for step in ("resume", "commit"):
                with contextlib.suppress(AdminError):
                    cluster.call_api("POST", f"/undo/{step}?id={undo['id']}", {})
        undo_id = cluster.call_api("POST", "/undo/run", {"to": f"filter:{version}", "mailboxes": [address], "filter": "keep;"})["id"]
        if poll_until(lambda: has_invoice(cluster, address), 20, 2):
            return "the email was missing for 120 s, until the operator repeated the commands"
        status = cluster.call_api("GET", f"/undo?id={undo_id}")
        return (f"the email is still discarded; a new undo is {status['state']} with the blocked shards {status['blocked_shards']};"
                f" the cluster has the warnings {get_status(cluster).get('warnings')} and healthy={get_status(cluster)['healthy']}")


if __name__ == "__main__":
    run_reproduction(__doc__, reproduce_bug)
