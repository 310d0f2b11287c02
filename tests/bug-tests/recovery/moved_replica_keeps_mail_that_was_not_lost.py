#!/usr/bin/env python3
"""A crashed replica that shares all gaps with its leader keeps the whole shard's mail when it has moved (kept-2; P1, REP-8).

Trigger:  4 nodes. All stop cleanly and reboot, and `cluster resume` restarts the shard without a loss. The missing node returns.
          One host is then killed and rebuilt on the fourth node, and a user expunges an email. That host returns, and the operator
          imports the Maildirs that `cluster status` names. With --control, the host is stopped with SIGTERM.
Expected: no Maildir is kept, because the replica has nothing that the shard lacks. The email stays expunged.
Got:      every message of the shard is kept as "dropped by a forced recovery", and the import brings the email back.
"""

import argparse
import signal
import sys
import time

sys.dont_write_bytecode = True
from cluster_harness import Cluster, SetupError, log_progress, run_main, wait_until
from returned_replica_loses_its_mail import ADDRESS, list_hosts


def run_scenario(arguments: argparse.Namespace) -> str | None:
    with Cluster(arguments.base_port, settings={"cluster.rebuild_delay": "20s"}) as cluster:
        cluster.start_cluster()
        cluster.create_mailboxes([ADDRESS])
        cluster.deliver_emails(ADDRESS, "old", 3)
        time.sleep(1)
        for number in (1, 2, 3):
            cluster.signal_node(number, signal.SIGTERM)
        for number in (1, 2, 3):
            cluster.stop_node(number)
            cluster.simulate_reboot(number)
        for number in (1, 2):
            cluster.start_node(number)
        cluster.wait_until_leaderless(1, 2)
        if not cluster.resume_cluster():
            raise SetupError("`cluster resume` failed")
        cluster.start_node(3)
        cluster.wait_until_healthy()
        cluster.deliver_email(ADDRESS, "later")
        time.sleep(2)
        cluster.stop_node(1, signal.SIGTERM if arguments.control else signal.SIGKILL)
        cluster.add_node(4)
        wait_until(lambda: 4 in list_hosts(cluster) and cluster.get_status().get("moving_shards") == 0, 120, "the rebuild")
        with cluster.open_session(ADDRESS) as session:
            session.select("INBOX")
            session.store("1", "+FLAGS", "\\Deleted")
            session.expunge()
        expected_subjects = sorted(cluster.read_inbox(ADDRESS).values())
        time.sleep(25)
        cluster.start_node(1)
        wait_until(lambda: "Deleting" in cluster.read_node_log(1), 60, "the deletion of the moved replica")
        time.sleep(8)
        log_progress(f"hosts: {list_hosts(cluster)}; {cluster.describe_status()}")
        for maildir in cluster.directory.glob("storage*/shards/kept/*-mail-*/*"):
            log_progress(f"{maildir}: {cluster.run_command('mailbox', 'import', maildir.name, '--maildir', maildir)[1]}")
        subjects = sorted(cluster.read_inbox(ADDRESS).values())
        return None if subjects == expected_subjects else f"INBOX has {subjects}, expected {expected_subjects}"


if __name__ == "__main__":
    run_main(run_scenario, __doc__, 22400)
