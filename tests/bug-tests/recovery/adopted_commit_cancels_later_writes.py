#!/usr/bin/env python3
"""A finished `--cancel-client` undo that the coordinator adopts cancels later writes on a stale shard (record-5; P1, UND-3).

Trigger:  storage3 is killed. An undo with `--cancel-client 127.0.0.1` is committed on both shards. The coordinator and shard 0
          are recovered from storage3, and clients at that address append mail there. Then shard 1 returns with all its entries.
          With --control, the coordinator is recovered from the current storage1.
Expected: the mail stays, because an undo "cancels nothing that follows its commit" (docs/guide/undo.md).
Got:      the coordinator repeats the undo on shard 0 without an end, and the mail disappears.
"""

import argparse
import sys
import time

sys.dont_write_bytecode = True
from cluster_harness import Cluster, SetupError, run_main, wait_until
from undo_recovery_support import list_undo_states, recover_group, restart_without_quorum

ADDRESSES = [f"user{index}@example.org" for index in range(6)]


def count_sent_messages(cluster: Cluster, address: str) -> int:
    with cluster.open_session(address) as session:
        return int(session.select("Sent", readonly=True)[1][0])


def run_scenario(arguments: argparse.Namespace) -> str | None:
    with Cluster(arguments.base_port, shard_count=2) as cluster:
        cluster.start_cluster()
        cluster.create_mailboxes(ADDRESSES)
        cluster.run_command("snapshot", "create", "before")
        for address in ADDRESSES:
            with cluster.open_session(address) as session:
                session.create("Intruder")
        time.sleep(1)
        cluster.kill_nodes(3)
        cluster.run_command("undo", "run", "--to", "snapshot:before", "--cancel-client", "127.0.0.1", "--yes")
        restart_without_quorum(cluster)
        recover_group(cluster, "coordinator", 1 if arguments.control else 3)
        recover_group(cluster, "0", 3)
        time.sleep(5)
        available = wait_until(
            lambda: [address for address in ADDRESSES if cluster.try_read_inbox(address) is not None], 60, "shard 0")
        for address in available:
            with cluster.open_session(address) as session:
                if session.append("Sent", None, None, b"Subject: appended\r\n\r\nBody.\r\n")[0] != "OK":
                    raise SetupError("APPEND was refused")
        recover_group(cluster, "1", 1)
        wait_until(lambda: list_undo_states(cluster) == {"u1": "committed"}, 60, "the commit of u1")
        lost = [address for address in available if count_sent_messages(cluster, address) == 0]
        return f"the APPENDs that {lost} made after the recovery have been cancelled" if lost else None


if __name__ == "__main__":
    run_main(run_scenario, __doc__, 22400)
