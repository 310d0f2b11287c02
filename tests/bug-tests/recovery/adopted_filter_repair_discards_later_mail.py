#!/usr/bin/env python3
"""A finished filter repair with a scope that the coordinator adopts decides later mail on a stale shard (adopt-1; P1, UND-3).

Trigger:  storage3 is killed. An undo for one domain discards a wave of spam on both shards. The coordinator and shard 0 are
          recovered from storage3, and mail is delivered there. Then shard 1 returns with all its entries.
          With --control, the coordinator is recovered from the current storage1.
Expected: the spam is discarded and the later mail stays, because an undo with a scope activates no filter.
Got:      the coordinator repeats the undo on shard 0 without an end, and the later mail is discarded too.
"""

import argparse
import sys
import time

sys.dont_write_bytecode = True
from cluster_harness import Cluster, run_main, wait_until
from undo_recovery_support import list_undo_states, recover_group, restart_without_quorum, run_with_script

ADDRESSES = [f"user{index}@example.org" for index in range(6)]


def run_scenario(arguments: argparse.Namespace) -> str | None:
    with Cluster(arguments.base_port, shard_count=2) as cluster:
        cluster.start_cluster()
        cluster.create_mailboxes(ADDRESSES)
        cluster.run_command("snapshot", "create", "before")
        for address in ADDRESSES:
            cluster.deliver_email(address, "spam")
        time.sleep(1)
        cluster.kill_nodes(3)
        run_with_script(
            cluster, "discard;", "undo", "run", "--yes", "--to", "snapshot:before", "--domain", "example.org", "--filter")
        restart_without_quorum(cluster)
        recover_group(cluster, "coordinator", 1 if arguments.control else 3)
        recover_group(cluster, "0", 3)
        time.sleep(5)
        available = wait_until(
            lambda: [address for address in ADDRESSES if cluster.try_read_inbox(address) is not None], 60, "shard 0")
        for address in available:
            cluster.deliver_email(address, "invoice")
        recover_group(cluster, "1", 1)
        wait_until(lambda: list_undo_states(cluster) == {"u1": "committed"}, 60, "the commit of u1")
        for address in available:
            subjects = set(cluster.read_inbox(address).values())
            if "invoice" not in subjects or "spam" in subjects:
                return f"the INBOX of {address} should have the invoice and no spam, but has {subjects}"
        return None


if __name__ == "__main__":
    run_main(run_scenario, __doc__, 22400)
