#!/usr/bin/env python3
"""Restoring ONE node from a backup that predates the cluster's growth loses acknowledged mail (REP-5, REP-3, P1, P2).

Trigger:  a cluster is created with one storage node, whose data directory is backed up. It grows to three nodes as
          docs/guide/scaling.md describes, and receives mail. storage1 is stopped, restored from the backup and started.
          The disks of storage2 and storage3 are intact. With --scenario cold-start (default), all nodes were stopped and
          storage1 starts first. With --scenario online, the other two keep running. With --control, the backup is
          taken after the growth.
Expected: storage1 catches up from its peers before it votes or answers, and every acknowledged email stays.
Got:      storage1 is the only voter of its restored configuration, so its fence lifts at once. It elects itself, serves
          the old mailbox, acknowledges mail that is lost afterwards, and skips the group's real entries at the indexes
          that it has used.
"""

import itertools
import shutil
import signal
import sys
import time

sys.dont_write_bytecode = True
from cluster_harness import Cluster, log_progress, poll_until, run_main, wait_until

SHARD_COUNT = 6
ADDRESSES = [f"user{index}@example.org" for index in range(8)]


def copy_data_directory(cluster, backup_directory):
    """Copies the directory of the paused process, which equals a file system snapshot."""
    cluster.signal_node(1, signal.SIGSTOP)
    time.sleep(0.2)
    shutil.copytree(cluster.get_data_directory(1), backup_directory)
    cluster.signal_node(1, signal.SIGCONT)


class Workload:
    def __init__(self, cluster):
        self.cluster = cluster
        self.numbers = itertools.count()
        self.acknowledged = {address: set() for address in ADDRESSES}
        self.stale_reads = []

    def deliver_to_all(self, label):
        for address in ADDRESSES:
            subject = f"{label}-{next(self.numbers)}"
            self.cluster.deliver_email(address, subject)
            self.acknowledged[address].add(subject)

    def read_and_deliver(self, duration):
        deadline = time.monotonic() + duration
        for address in itertools.takewhile(lambda _: time.monotonic() < deadline, itertools.cycle(ADDRESSES)):
            inbox = self.cluster.try_read_inbox(address)
            if inbox is not None and (missing := self.acknowledged[address] - set(inbox.values())):
                self.stale_reads.append((address, sorted(missing)))
            subject = f"after-restore-{next(self.numbers)}"
            if self.cluster.try_deliver(address, subject) == 250:
                self.acknowledged[address].add(subject)
            time.sleep(0.05)

    def list_missing(self):
        return sorted(subject for address in ADDRESSES
                      for subject in self.acknowledged[address] - set(self.cluster.read_inbox(address).values()))


def run_scenario(arguments):
    with Cluster(arguments.base_port, initial_node_count=1, shard_count=SHARD_COUNT) as cluster:
        backup_directory = cluster.directory / "backup"
        workload = Workload(cluster)
        cluster.start_cluster()
        cluster.create_mailboxes(ADDRESSES)
        workload.deliver_to_all("before-backup")
        if not arguments.control:
            copy_data_directory(cluster, backup_directory)
        for _ in range(3):
            workload.deliver_to_all("before-growth")

        cluster.seed_numbers = [1, 2]
        cluster.start_node(2)
        cluster.stop_node(1)
        cluster.start_node(1)
        cluster.wait_until_healthy()
        cluster.run_command("cluster", "add-node", "storage2", "--address", cluster.get_rpc_address(2))
        cluster.add_node(3)
        wait_until(lambda: cluster.is_healthy() and not cluster.get_status()["warnings"], 120, "three replicas per group")
        log_progress("the cluster has three replicas of every group and is healthy")
        if arguments.control:
            copy_data_directory(cluster, backup_directory)
        workload.deliver_to_all("after-growth")

        stopped_numbers = [1, 2, 3] if arguments.scenario == "cold-start" else [1]
        for number in stopped_numbers:
            cluster.stop_node(number)
        shutil.rmtree(cluster.get_data_directory(1))
        shutil.copytree(backup_directory, cluster.get_data_directory(1))
        cluster.start_node(1)
        log_progress("storage1 starts from the backup")
        wait_until(lambda: cluster.get_readiness(1), 60, "the admin port of storage1")
        workload.read_and_deliver(15)
        for number in stopped_numbers[1:]:
            cluster.start_node(number)
        workload.read_and_deliver(15)
        healthy = poll_until(lambda: cluster.is_healthy(2), 120)
        time.sleep(30)  # Lets the replica comparison rebuild what it can.
        status = cluster.get_status(2)
        log_progress(f"healthy={status['healthy']} problems={status['problems']} warnings={status['warnings']}")
        missing = workload.list_missing()
        if missing or workload.stale_reads:
            return (f"{len(workload.stale_reads)} reads lacked acknowledged mail, such as {workload.stale_reads[:1]}; "
                    f"{len(missing)} acknowledged emails are missing at the end, such as {missing[:5]}")
        return None if healthy else f"the cluster is not healthy 120 s after the restore: {status['problems']}"


if __name__ == "__main__":
    run_main(run_scenario, __doc__, 22000,
             lambda parser: parser.add_argument("--scenario", choices=("cold-start", "online"), default="cold-start"))
