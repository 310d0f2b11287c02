#!/usr/bin/env python3
"""After a demotion, or with damage in its checkpoint, a replica's uncommitted entry stops a restarted shard (H11; REP-1).

Trigger:  a follower is killed and demoted. The other is frozen, and the leader logs a command that gets no reply. The processes
          restart without a reboot, and an earlier record of the leader's log is damaged. checkpoint: nobody is demoted, and the
          damage is in the checkpoint. demoted-checkpoint: both. With --control, nothing is damaged.
Expected: the shard accepts mail within 20 s, and has all acknowledged emails.
Got:      it waits for an operator.
"""

import argparse
import signal
import sys
import time

sys.dont_write_bytecode = True
from cluster_harness import Cluster, find_bytes, poll_until, run_main, wait_until

ADDRESS = "user@example.org"
DEMOTION_SECONDS = 15


def run_scenario(arguments: argparse.Namespace) -> str | None:
    with Cluster(arguments.base_port, settings={"storage.log_size": "16MiB"}) as cluster:
        cluster.start_cluster()
        cluster.create_mailboxes([ADDRESS])
        if "checkpoint" in arguments.scenario:
            for number in (1, 2, 3):
                cluster.trigger_checkpoint(number, ADDRESS)
        if "demoted" in arguments.scenario:
            cluster.kill_nodes(3)
            time.sleep(DEMOTION_SECONDS)
        cluster.deliver_emails(ADDRESS, "committed", 3)
        expected_inbox = cluster.read_inbox(ADDRESS)
        leader = wait_until(lambda: cluster.find_leader(0), 30, "a leader")
        directory = cluster.get_data_directory(leader) / "raft"
        with cluster.open_session(ADDRESS) as session:
            session.select("INBOX")
            for number in set(cluster.list_running_nodes()) - {leader}:
                cluster.signal_node(number, signal.SIGSTOP)
            session.send(b"a CREATE uncommitted\r\n")
            wait_until(lambda: find_bytes(directory, "*.wal", b"uncommitted"), 10, "the entry in the leader's log")
            time.sleep(0.2)
            cluster.kill_nodes(*cluster.list_running_nodes())
        if not arguments.control:
            if "checkpoint" in arguments.scenario:
                path, offset = next(directory.glob("groups/shard-0/checkpoints/snapshot_*/manifest")), 0
            else:
                path, offset = find_bytes(directory, "*.wal", b"committed-0")
            with path.open("r+b") as file:
                file.seek(offset)
                file.write(bytes(4))
        for number in (1, 2, 3):
            cluster.start_node(number)
        wait_until(lambda: all(map(cluster.get_readiness, (1, 2, 3))), 90, "the nodes to start")
        if not poll_until(lambda: cluster.try_deliver(ADDRESS, "after-restart") == 250, 20, 1):
            return f"no email is accepted for 20 s: {cluster.describe_status()}"
        if missing := expected_inbox.items() - cluster.read_inbox(ADDRESS).items():
            return f"INBOX lacks {missing}"
        return None if poll_until(cluster.is_healthy, 120) else cluster.describe_status()


if __name__ == "__main__":
    run_main(run_scenario, __doc__, 22600, lambda parser: parser.add_argument(
        "--scenario", choices=("demoted", "checkpoint", "demoted-checkpoint"), default="demoted"))
