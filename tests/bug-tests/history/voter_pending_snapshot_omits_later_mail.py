#!/usr/bin/env python3
"""An undo from a snapshot that a stopped shard lacks omits mail that arrives long after that snapshot (voter-2; P2, CSD-5).

Trigger:  a filter discards mail, and two of five nodes are killed, which stops a shard. The operator creates a snapshot, and commits a
          repair from it with `--allow-unavailable`. The shard returns while the coordinator has no quorum, and acknowledges an email.
Expected: the shard's commit restores that email, which follows the snapshot and precedes the cutover.
Got:      the undo ends `committed` without an error, and the email stays discarded.
Control:  the rewind point is the snapshot's time.
"""

import json
import signal
import sys
import time
from datetime import UTC, datetime
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "recovery"))
from cluster_harness import Cluster, SetupError, run_main, wait_until
from undo_recovery_support import list_undo_states, run_with_script, stop_shards

ADDRESSES = [f"user{index}@example.org" for index in range(24)]


def run_scenario(arguments) -> str | None:
    with Cluster(arguments.base_port, 5, 5) as cluster:
        def get_document(path: str) -> dict:
            return json.loads(cluster.request_admin(1, f"/api/v1{path}", 30)[1])

        cluster.start_cluster()
        cluster.create_mailboxes(ADDRESSES)
        shards = {address: get_document(f"/mailboxes/{address}")["shard"] for address in ADDRESSES}
        run_with_script(cluster, "discard;", "filter", "set")
        stopped_shards = stop_shards(cluster)
        address = next(address for address in ADDRESSES if shards[address] in stopped_shards)
        snapshot_time = datetime.now(UTC).strftime("%Y-%m-%dT%H:%M:%S.%fZ")
        cluster.request_admin(1, "/api/v1/snapshots", 3, b'{"name": "nightly"}')
        script_path = cluster.directory / "repair.sieve"
        script_path.write_text("keep;")
        point = snapshot_time if arguments.control else "snapshot:nightly"
        result = cluster.run_command("undo", "run", "--yes", "--allow-unavailable", "--to", point, "--filter", script_path, check=False)
        if list_undo_states(cluster).get("u1") != "committing":
            if "not recorded on every shard" in str(result):
                return None
            raise SetupError(f"unexpected result of `undo run`: {result}")

        frozen_numbers = [number for number in (1, 2, 3)
                          if not (cluster.get_data_directory(number) / f"raft/groups/shard-{shards[address]}").exists()]
        for number in frozen_numbers:
            cluster.signal_node(number, signal.SIGSTOP)
        cluster.start_node(4)
        cluster.start_node(5)
        time.sleep(10)
        cluster.deliver_email(address, "invoice", timeout=120)
        if cluster.read_inbox(address):
            raise SetupError("the shard has received the repair's filter")
        for number in frozen_numbers:
            cluster.signal_node(number, signal.SIGCONT)
        wait_until(lambda: list_undo_states(cluster).get("u1") == "committed", 120, "the commit's end", 1)
        if "invoice" in cluster.read_inbox(address).values():
            return None
        status = get_document("/undo?id=u1")
        return f"u1 is committed with the error {status['error']!r} and the omission {status['omission']!r}, and {address} lacks the email"


if __name__ == "__main__":
    run_main(run_scenario, __doc__, 23200)
