#!/usr/bin/env python3
"""Damage that is found while another node is down stops the shard (known item H2).

Trigger:  storage3 is killed. The table files of storage2, also in its checkpoint, are partly zeroed, and its
          process restarts and finds that, before storage3 can be demoted. With --control, nothing is damaged.
Expected: storage2 is rebuilt from storage1, and mail is accepted again within 90 s.
Got:      storage2 waits behind the recovery fence for storage3.
"""

import argparse
import signal
import sys

sys.dont_write_bytecode = True
from cluster_harness import Cluster, poll_until, run_main, wait_until

ADDRESS = "user@example.org"


def run_scenario(arguments: argparse.Namespace) -> str | None:
    with Cluster(arguments.base_port, settings={"storage.log_size": "8MiB"}) as cluster:
        cluster.start_cluster()
        cluster.create_mailboxes([ADDRESS])
        acknowledged = cluster.deliver_emails(ADDRESS, "first", 5)
        cluster.trigger_checkpoint(2, ADDRESS)
        cluster.wait_until_healthy()
        cluster.kill_nodes(3)
        if not arguments.control:
            cluster.signal_node(2, signal.SIGSTOP)
            for path in cluster.get_data_directory(2).rglob("*.sst"):
                with path.open("r+b") as file:
                    file.write(bytes(path.stat().st_size // 2))
            cluster.stop_node(2, signal.SIGKILL)
            cluster.start_node(2)
            wait_until(lambda: "keeps its data on" in cluster.read_node_log(2), 60, "the damage to be found")
        if not poll_until(lambda: cluster.try_deliver(ADDRESS, "after-damage") == 250, 90, 1):
            return f"no email is accepted for 90 s: {cluster.describe_status()}"
        missing = acknowledged - set(cluster.read_inbox(ADDRESS).values())
        return f"acknowledged emails are lost: {missing}" if missing else None


if __name__ == "__main__":
    run_main(run_scenario, __doc__, 22600)
