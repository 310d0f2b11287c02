#!/usr/bin/env python3
"""Two forced recoveries from different survivors share one epoch, so the abandoned history replaces the new one (REP-9, P1).

Trigger:  storage2 and storage3 are killed, and the groups are recovered by force from storage1. storage1 is then killed,
          storage2 returns, and the groups are recovered by force from it. Mail arrives. storage1 and storage3 return with
          their data. With --control, the data directory of storage1 is emptied first.
Expected: "Any other replica that later sees such a term discards its data and copies the survivor's"
          (docs/design/replication.md), so all mail that was acknowledged after the second recovery stays.
Got:      storage1 keeps its history and takes the shard over. Mail acknowledged after the second recovery is lost.
"""

import shutil
import signal
import sys
import time

sys.dont_write_bytecode = True
from cluster_harness import Cluster, log_progress, poll_until, run_main, wait_until

ADDRESS = "user@example.org"


def force_recovery(cluster, number):
    def is_leaderless():
        status = cluster.get_status(number)
        return status.get("leaderless_shards") and not status["coordinator_leader"] and not any(
            f"storage{number}" in problem for problem in status["problems"])

    wait_until(is_leaderless, 120, f"storage{number} to run its replicas without a leader")
    time.sleep(2)
    _, output = cluster.run_command("cluster", "force-recover", "--accept-data-loss", "--accept-single-copy")
    log_progress(f"`cluster force-recover`: {output['groups']}")


def run_scenario(arguments):
    with Cluster(arguments.base_port) as cluster:
        cluster.start_cluster()
        cluster.create_mailboxes([ADDRESS])
        cluster.deliver_email(ADDRESS, "first")
        time.sleep(1)
        cluster.signal_node(3, signal.SIGKILL)
        cluster.stop_node(2, signal.SIGKILL)
        cluster.stop_node(3, signal.SIGKILL)
        force_recovery(cluster, 1)
        for index in range(10):
            cluster.deliver_email(ADDRESS, f"abandoned-{index}")
        cluster.stop_node(1, signal.SIGKILL)
        cluster.start_node(2)
        force_recovery(cluster, 2)
        acknowledged = {f"recovered-{index}" for index in range(5)}
        for subject in sorted(acknowledged):
            cluster.deliver_email(ADDRESS, subject)
        if arguments.control:
            shutil.rmtree(cluster.get_data_directory(1))
        cluster.start_node(1)
        cluster.start_node(3)
        for index in range(40):
            if cluster.try_deliver(ADDRESS, f"during-return-{index}") == 250:
                acknowledged.add(f"during-return-{index}")
            time.sleep(0.5)
        poll_until(cluster.is_healthy, 120)
        time.sleep(10)
        status = cluster.get_status()
        log_progress(f"healthy={status['healthy']} problems={status['problems']} warnings={status['warnings']}")
        missing = sorted(acknowledged - set(cluster.read_inbox(ADDRESS).values()))
        return f"{len(missing)} emails acknowledged after the last recovery are lost: {missing}" if missing else None


if __name__ == "__main__":
    run_main(run_scenario, __doc__, 22300)
