#!/usr/bin/env python3
"""A resumed shard waits without end for an undo that it has refused, and then accepts no undo at all (voter-1; P7, CSD-5).

Trigger:  a filter discards an email, and two of five nodes are killed, which stops its shard. With `--allow-unavailable`, the operator
          repairs the mailbox from a point that the shard has reclaimed, and then again from a valid one. One node returns after a
          reboot, and `cluster resume` restarts the shard.
Expected: the first undo leaves the shard out, and the second one restores the email.
Got:      both stay `committing`, the email stays discarded, and every later undo waits for that shard.
Control:  both nodes return, so the shard needs no `cluster resume`.
"""

import json
import sys
import time
from datetime import UTC, datetime
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "recovery"))
from cluster_harness import Cluster, SetupError, log_progress, poll_until, run_main, wait_until
from undo_recovery_support import list_undo_states, run_with_script, stop_shards

ADDRESSES = [f"user{index}@example.org" for index in range(24)]
RETENTION_SECONDS = 20


def format_present_time() -> str:
    return datetime.now(UTC).strftime("%Y-%m-%dT%H:%M:%S.%fZ")


def run_scenario(arguments) -> str | None:
    with Cluster(arguments.base_port, 5, 5, {"storage.retention": f"{RETENTION_SECONDS}s"}) as cluster:
        cluster.start_cluster()
        cluster.create_mailboxes(ADDRESSES)
        reclaimed_point = format_present_time()
        for address in ADDRESSES:
            cluster.deliver_email(address, "welcome")
        time.sleep(RETENTION_SECONDS + 10)
        shards = {address: json.loads(cluster.request_admin(1, f"/api/v1/mailboxes/{address}")[1])["shard"] for address in ADDRESSES}
        run_with_script(cluster, "discard;", "filter", "set")
        for address in ADDRESSES:
            cluster.deliver_email(address, "invoice")
        stopped_shards = stop_shards(cluster)
        address = next(address for address in ADDRESSES if shards[address] in stopped_shards)

        script_path = cluster.directory / "repair.sieve"
        script_path.write_text("keep;")
        for point in (reclaimed_point, "filter:1"):
            cluster.run_command("undo", "run", "--yes", "--allow-unavailable", "--mailbox", address, "--to", point, "--filter", script_path,
                                check=False)
        if list_undo_states(cluster) != {"u1": "committing", "u2": "committing"}:
            raise SetupError(f"the undos are {list_undo_states(cluster)}")

        cluster.start_after_reboot(4)
        if not arguments.control:
            wait_until(lambda: cluster.get_readiness(4), 60, "the admin port of storage4")
            time.sleep(5)
            if not cluster.resume_cluster():
                raise SetupError("`cluster resume` has failed")
            cluster.read_inbox(address)
        cluster.start_node(5)
        cluster.wait_until_healthy()
        poll_until(lambda: set(list_undo_states(cluster).values()) == {"committed"}, 120, 2)
        subjects = sorted(cluster.read_inbox(address).values())
        if "invoice" in subjects:
            return None
        states = list_undo_states(cluster)
        for command in ("abort", "commit"):
            log_progress(f"`undo {command}`: {cluster.request_admin(1, f'/api/v1/undo/{command}?id=u1', 10, b'{}')}"[:300])
        result = cluster.request_admin(1, "/api/v1/undo/rewind", 30, b'{"to": "1s"}')
        time.sleep(10)
        log_progress(f"a new undo gets {result[0]}, and then has the status {cluster.request_admin(1, '/api/v1/undo?id=u3')[1].decode()}")
        return f"after 120 s the undos are {states}, and INBOX has {subjects}; {cluster.describe_status()}"


if __name__ == "__main__":
    run_main(run_scenario, __doc__, 23100)
