#!/usr/bin/env python3
"""An adopted commit applies a scoped repair's filter to mail that arrived after that commit (replay-8; P2, UND-3).

Trigger:  storage3 is killed. An undo with `--domain` and a filter that discards a wave of false invoices is committed. The
          coordinator and shard 0 are recovered from storage3, and a real invoice arrives there under the active filter.
          Then shard 1 returns with all its entries. With --control, the coordinator is recovered from the current storage1.
Expected: the real invoice stays, because a scoped undo never activates its filter, and this one had ended before.
Got:      the coordinator repeats the undo on shard 0 without an end, and the invoice is removed.
"""

import argparse
import sys
import time

sys.dont_write_bytecode = True
from cluster_harness import Cluster, run_main, wait_until
from undo_recovery_support import list_undo_states, recover_group, restart_without_quorum, run_with_script

ADDRESSES = [f"user{index}@example.org" for index in range(6)]
REPAIR = 'if header :contains "Subject" "invoice" { discard; }'


def run_scenario(arguments: argparse.Namespace) -> str | None:
    with Cluster(arguments.base_port, shard_count=2) as cluster:
        cluster.start_cluster()
        cluster.create_mailboxes(ADDRESSES)
        cluster.run_command("snapshot", "create", "before")
        for address in ADDRESSES:
            cluster.deliver_email(address, "false invoice")
        time.sleep(1)
        cluster.kill_nodes(3)
        run_with_script(cluster, REPAIR, "undo", "run", "--yes", "--to", "snapshot:before", "--domain", "example.org", "--filter")
        restart_without_quorum(cluster)
        recover_group(cluster, "coordinator", 1 if arguments.control else 3)
        recover_group(cluster, "0", 3)
        time.sleep(5)
        accepted = wait_until(
            lambda: [address for address in ADDRESSES if cluster.try_deliver(address, "real invoice") == 250], 60, "shard 0")
        recover_group(cluster, "1", 1)
        wait_until(lambda: list_undo_states(cluster) == {"u1": "committed"}, 60, "the commit of u1")
        lost = [address for address in accepted if "real invoice" not in cluster.read_inbox(address).values()]
        return f"{lost} have lost the email that was accepted after the recovery" if lost else None


if __name__ == "__main__":
    run_main(run_scenario, __doc__, 22400)
