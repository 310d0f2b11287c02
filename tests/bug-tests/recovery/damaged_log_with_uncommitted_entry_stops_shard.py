#!/usr/bin/env python3
"""A damaged replica that is one uncommitted entry ahead stops its shard until `cluster resume` (the rest of known item H11).

Trigger:  the followers are frozen, and the leader logs a command that gets no reply. All three machines reboot, and an earlier
          record of the leader's log is damaged. With --control, nothing is damaged. In the scenario `same-boot`, only the
          processes restart.
Expected: the shard accepts mail within 20 s, and has every email.
Got:      after a reboot it waits for an operator, although the last entry is readable.
"""

import argparse
import signal
import sys
import time

sys.dont_write_bytecode = True
from cluster_harness import Cluster, find_bytes, poll_until, run_main, wait_until

ADDRESS = "user@example.org"


def run_scenario(arguments: argparse.Namespace) -> str | None:
    with Cluster(arguments.base_port) as cluster:
        cluster.start_cluster()
        cluster.create_mailboxes([ADDRESS])
        subjects = cluster.deliver_emails(ADDRESS, "committed", 3)
        leader = wait_until(lambda: cluster.find_leader(0), 30, "a leader")
        log_directory = cluster.get_data_directory(leader) / "raft/log"
        with cluster.open_session(ADDRESS) as session:
            session.select("INBOX")
            for number in {1, 2, 3} - {leader}:
                cluster.signal_node(number, signal.SIGSTOP)
            session.send(b"a CREATE uncommitted\r\n")
            wait_until(lambda: find_bytes(log_directory, "*.wal", b"uncommitted"), 10, "the entry in the leader's log")
            time.sleep(0.2)
            cluster.kill_nodes(1, 2, 3)
        if not arguments.control:
            path, offset = find_bytes(log_directory, "*.wal", b"committed-0")
            with path.open("r+b") as file:
                file.seek(offset)
                file.write(bytes(4))
        for number in (1, 2, 3):
            if arguments.scenario == "rebooted":
                cluster.simulate_reboot(number)
            cluster.start_node(number)
        wait_until(lambda: all(map(cluster.get_readiness, (1, 2, 3))), 90, "the nodes to start")
        if poll_until(lambda: cluster.try_deliver(ADDRESS, "after-restart") == 250, 20, 1):
            missing = sorted(subjects - set(cluster.read_inbox(ADDRESS).values()))
            return f"the emails {missing} are lost" if missing else None
        return f"no email is accepted for 20 s: {cluster.describe_status()}"


if __name__ == "__main__":
    run_main(run_scenario, __doc__, 22600,
             lambda parser: parser.add_argument("--scenario", choices=("rebooted", "same-boot"), default="rebooted"))
