#!/usr/bin/env python3
"""A shard that is recovered into the paused commit of a finished undo refuses every later undo, for good.

Trigger: five storage nodes. The operator pauses a commit, one replica of a shard goes down, and the operator resumes. The
undo is committed. The shard's other two replicas are then lost, and `cluster force-recover` restarts it from the first.
With `--control` that replica is never down.

Expected: the shard finishes its commit, or the operator can make it do so, and later undos work.

Got: the cluster is healthy and the undo is `committed`, but the shard stays paused on the old timeline. It refuses each new
undo with "is still committing; finish it with `undo commit`". That command does nothing, and `undo resume` is refused.
"""

import contextlib
import sys
import time

sys.dont_write_bytecode = True
from commit_after_forced_recovery import SHARD_COUNT, choose_shard, replace_lost_nodes
from local_cluster import AdminError, LocalCluster, run_reproduction

DOUBLING_COUNT = 15


def pause_commit(cluster: LocalCluster, address: str) -> str:
    """Returns the id of an undo that is paused before the cutover of `address`."""
    status = cluster.replay_cancelled_move(address, DOUBLING_COUNT)
    cluster.call_api("POST", "/undo/commit", {"repair_revision": status["repair_revision"]})
    cluster.call_api("POST", "/undo/pause", {})
    time.sleep(2)
    if b"MESSAGES 0" not in cluster.open_imap(address).require_ok("STATUS Sent (MESSAGES)").lines[0]:
        raise RuntimeError(f"the pause came after the cutover of {address}")
    return status["id"]


def reproduce_bug(options) -> str | None:
    with LocalCluster(options.base_port, ("--set", "storage.memory=128MiB"), storage_node_count=5, shard_count=SHARD_COUNT) as cluster:
        addresses, survivor, lost_nodes = choose_shard(cluster)
        undo_id = pause_commit(cluster, addresses[0])
        if not options.control:
            cluster.kill_nodes(survivor)
        cluster.call_api("POST", "/undo/resume", {})
        if (state := cluster.wait_for_undo(undo_id)["state"]) != "committed":
            raise RuntimeError(f"undo {undo_id} is {state} after `undo resume`")
        time.sleep(1)
        replace_lost_nodes(cluster, survivor, lost_nodes)

        for step in ("commit", "resume", "verify"):
            with contextlib.suppress(AdminError):
                cluster.call_api("POST", f"/undo/{step}?id={undo_id}", {})
                cluster.wait_for_undo(undo_id)
        cluster.call_api("POST", "/snapshots", {"name": "recovered"})
        for _ in range(3):
            time.sleep(3)
            try:
                status = cluster.run_undo(to="snapshot:recovered")
            except AdminError as error:
                status = {"state": "refused", "error": error.body["error"]}
            print("a new undo:", status["state"], status["error"])
            if status["state"] == "committed":
                return None
        return f"no new undo is possible: {status['error']}"


if __name__ == "__main__":
    run_reproduction(__doc__, reproduce_bug)
