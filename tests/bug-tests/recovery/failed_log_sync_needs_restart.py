#!/usr/bin/env python3
"""One failed sync of the Raft log keeps a node out of service until it is restarted (known item H11).

Trigger:  one sync fails with EIO on the shard's leader (needs strace). With --control, strace injects nothing.
Expected: the node is ready again within 30 s.
Got:      it stays out of service.
"""

import sys
import time

sys.dont_write_bytecode = True
from cluster_harness import Cluster, poll_until, run_main, wait_until
from failed_log_write_flaps_replica import fail_log_sync

ADDRESS = "user@example.org"


def run_scenario(arguments):
    with Cluster(arguments.base_port) as cluster:
        cluster.start_cluster()
        cluster.create_mailboxes([ADDRESS])
        number = wait_until(lambda: cluster.find_leader(0), 30, "a leader")
        fail_log_sync(cluster, number, not arguments.control)
        time.sleep(2)
        if poll_until(lambda: cluster.get_readiness(number) == 200, 30):
            return None
        return f"storage{number} is not ready 30 s after one failed sync: {cluster.describe_status()}"


if __name__ == "__main__":
    run_main(run_scenario, __doc__, 22600)
