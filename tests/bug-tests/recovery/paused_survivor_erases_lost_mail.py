#!/usr/bin/env python3
"""Discarded replicas keep none of the lost mail if the survivor was paused while it led (runbook-3; P2, REP-6).

Trigger:  the shard's leader is paused, and clients' writes reach its socket. The other two nodes acknowledge five emails, and
          are killed 10 s later. The leader continues and logs those writes. The shard is recovered by force from it. The other nodes
          return, `cluster force-recover` is repeated, and the kept Maildirs are imported. With --control, the leader is killed instead.
Expected: the kept Maildirs have the mail from 5 s before the histories parted, so the mailbox ends with every acknowledged email.
Got:      the time of the survivor's uncommitted entry counts as that point, and both replicas erase the only copies.
"""

import argparse
import contextlib
import signal
import sys
import time

sys.dont_write_bytecode = True
from cluster_harness import Cluster, SetupError, log_progress, run_main, wait_until

ADDRESS = "user@example.org"


def import_kept_mail(cluster: Cluster, node_numbers: list[int]) -> None:
    """Starts the nodes, discards their conflicting replicas, and imports what they keep."""
    for number in node_numbers:
        cluster.start_node(number)
    wait_until(lambda: cluster.describe_status().count("shard 0: its history conflicts") == len(node_numbers), 60, "the conflicts")
    log_progress(f"repeated recovery: {cluster.run_command('cluster', 'force-recover', '--accept-data-loss')[1]['groups']}")
    cluster.wait_until_healthy()
    for maildir in cluster.directory.glob("storage*/shards/kept/*-mail-*/*"):
        log_progress(f"{maildir}: {cluster.run_command('mailbox', 'import', maildir.name, '--maildir', maildir)[1]}")


def run_scenario(arguments: argparse.Namespace) -> str | None:
    with Cluster(arguments.base_port) as cluster:
        cluster.start_cluster()
        cluster.create_mailboxes([ADDRESS])
        time.sleep(5)
        expected_subjects = cluster.deliver_emails(ADDRESS, "shared", 1)
        survivor = wait_until(lambda: cluster.find_leader(0), 30, "a leader")
        others = [number for number in (1, 2, 3) if number != survivor]
        with contextlib.ExitStack() as stack:
            sessions = [stack.enter_context(cluster.open_session(ADDRESS)) for _ in range(10)]
            for index in range(300):
                sessions[index % 10].create(f"Earlier{index}")
            if arguments.control:
                cluster.kill_nodes(survivor)
            else:
                cluster.signal_node(survivor, signal.SIGSTOP)
            time.sleep(0.01)
            for index, session in enumerate(sessions):
                session.send(b"write CREATE Project%d\r\n" % index)
            expected_subjects |= cluster.deliver_emails(ADDRESS, "later", 5)
        time.sleep(10)
        cluster.kill_nodes(*others)
        if arguments.control:
            cluster.start_node(survivor)
        else:
            cluster.signal_node(survivor, signal.SIGCONT)
        cluster.force_recovery(survivor)
        cluster.read_inbox(ADDRESS)
        with cluster.open_session(ADDRESS) as session:
            if not arguments.control and not any(b"Project" in line for line in session.list()[1]):
                raise SetupError("the survivor stepped down before it logged a queued write")
        import_kept_mail(cluster, others)
        missing_subjects = sorted(expected_subjects - set(cluster.read_inbox(ADDRESS).values()))
        return f"neither the mailbox nor a kept Maildir has {missing_subjects}" if missing_subjects else None


if __name__ == "__main__":
    run_main(run_scenario, __doc__, 22400)
