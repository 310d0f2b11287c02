#!/usr/bin/env python3
"""`cluster force-recover` prefers a stale replica to an intact database that has lost its `raft` directory (REP-9).

Trigger:  storage3 is down while 20 emails arrive. storage2 is lost for good. storage1 stops cleanly and loses its `raft`
          directory; its database is intact and holds every email. storage1 and storage3 start, and the operator runs
          `cluster force-recover --accept-data-loss`. With --control, the operator recovers the shard `--from storage1`.
Expected: the survivor is "the replica with the most up-to-date log or state, even if it is damaged" (docs/design/replication.md).
Got:      the plan names storage3, because the state of storage1 is reported with term 0. The 20 emails are lost.
"""

import shutil
import signal
import sys
import time

sys.dont_write_bytecode = True
from cluster_harness import Cluster, log_progress, poll_until, run_main, wait_until

ADDRESS = "user@example.org"


def run_scenario(arguments):
    with Cluster(arguments.base_port) as cluster:
        cluster.start_cluster()
        cluster.create_mailboxes([ADDRESS])
        acknowledged = cluster.deliver_emails(ADDRESS, "early", 3)
        time.sleep(2)
        cluster.stop_node(3)
        acknowledged |= cluster.deliver_emails(ADDRESS, "late", 20)
        time.sleep(2)
        cluster.stop_node(2, signal.SIGKILL)
        cluster.stop_node(1)
        shutil.rmtree(cluster.get_data_directory(1) / "raft")
        cluster.start_node(1)
        cluster.start_node(3)
        wait_until(lambda: all("start storage2, or" in " ".join(cluster.get_status(number).get("problems", []))
                               for number in (1, 3)), 120, "storage1 and storage3 to start their replicas")
        time.sleep(3)
        log_progress(f"problems: {cluster.get_status()['problems']}")
        if arguments.control:
            cluster.run_command("cluster", "force-recover", "--accept-data-loss", "--from", "storage1")
        _, output = cluster.run_command("cluster", "force-recover", "--accept-data-loss")
        log_progress(f"`cluster force-recover`: {output['groups']}")
        poll_until(lambda: cluster.get_readiness(1) == 200 and cluster.get_readiness(3) == 200, 60)
        missing = sorted(acknowledged - set(cluster.read_inbox(ADDRESS).values()))
        return f"{len(missing)} of {len(acknowledged)} acknowledged emails are lost; the plan was {output['groups']}" if missing else None


if __name__ == "__main__":
    run_main(run_scenario, __doc__, 22300)
