#!/usr/bin/env python3
"""A program that commits without a revision commits the repair of someone who shares its token and address.

Trigger: between the program's replay and its commit, a second operator replaces the repair with `discard;` and replays.
With --control, the commit names the revision that the program has seen.
Expected: a refusal. Got: the second operator's repair is committed.
"""

import sys

sys.dont_write_bytecode = True
from local_cluster import Cluster, run_script


def check_commit(arguments):
    with Cluster(arguments.base_port, storage_node_count=1) as cluster:
        cluster.run_json("snapshot", "create", "before")
        cluster.run_json("undo", "rewind", "--to", "snapshot:before")
        revisions = []
        for source in ("keep;", "discard;"):
            cluster.run_json("undo", "repair", "--filter", str(cluster.write_file("repair.sieve", source)))
            revisions.append(cluster.run_json("undo", "replay")["repair_revision"])
        status, _ = cluster.send_request("POST", "/undo/commit", {"repair_revision": revisions[0]} if arguments.control else {})
        return f"revision {revisions[1]} was committed by the author of revision {revisions[0]}" if status == 200 else None


run_script(check_commit, 27200)
