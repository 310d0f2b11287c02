#!/usr/bin/env python3
"""A cluster-wide commit waits for a paused commit of one mailbox, and its status does not say so (election-2; CSD-1).

Trigger:  the commit of one mailbox overtakes a cluster-wide one, and is paused.
Expected: the cluster-wide undo ends, or `undo status` shows `waiting for undo` (guide/undo.md, "Run several undos at once").
Got:      it stays `committing` and running, without an awaited undo, a blocked shard or a failed mailbox.
Control:  the commit of the one mailbox begins and is paused first.
"""

import sys
import time

sys.dont_write_bytecode = True
from election_catch_up_awaits_paused_nested_commit import commit_and_pause, pause_wide_commit
from local_cluster import LocalCluster, run_reproduction

ADDRESS = "user@example.org"


def reproduce_bug(options) -> str | None:
    with LocalCluster(options.base_port, shard_count=1) as cluster:
        if options.control:
            nested = cluster.replay_cancelled_move(ADDRESS, 15)
            wide = cluster.run_undo(to=f"filter:{cluster.set_filter('discard;')}", filter="keep;", commit=False)
            commit_and_pause(cluster, nested)
            cluster.call_api("POST", f"/undo/commit?id={wide['id']}", {"repair_revision": wide["repair_revision"]})
        else:
            _, wide, nested = pause_wide_commit(cluster, ADDRESS)
            commit_and_pause(cluster, nested)
            cluster.call_api("POST", f"/undo/resume?id={wide['id']}", {})
        time.sleep(30)
        if cluster.call_api("GET", f"/undo?id={nested['id']}")["state"] != "committing":
            raise RuntimeError(f"the pause came after the cutover of {ADDRESS}")
        status = cluster.call_api("GET", f"/undo?id={wide['id']}")
        if status["state"] == "committed" or status["waiting_for_undo"] == nested["id"]:
            return None
        keys = ("state", "running", "waiting_for_undo", "blocked_shards", "failed_mailboxes", "mailboxes_done", "mailboxes_total")
        return f"after 30 s, undo {wide['id']} has " + ", ".join(f"{key}={status[key]}" for key in keys)


if __name__ == "__main__":
    run_reproduction(__doc__, reproduce_bug)
