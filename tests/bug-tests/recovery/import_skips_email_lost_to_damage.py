#!/usr/bin/env python3
"""A repeated import does not restore an email whose body a salvage has lost (runbook-7; MIG-4).

Trigger:  an email is imported. All nodes stop, its body is damaged on storage3, and the shard is recovered by force from that node.
          The Maildir is imported again. With --control, the email was first stored by APPEND.
Expected: the mailbox lacks the email's bytes, so the import adds it.
Got:      it exits with 0 and counts the email as existing. Only the placeholder is in the mailbox.
"""

import argparse
import secrets
import sys
import time

sys.dont_write_bytecode = True
from cluster_harness import Cluster, SetupError, run_main, wait_until
from returning_replicas_erase_intact_body import ADDRESS, damage_email, fetch_emails


def run_scenario(arguments: argparse.Namespace) -> str | None:
    with Cluster(arguments.base_port) as cluster:
        cluster.start_cluster()
        cluster.create_mailboxes([ADDRESS])
        email = "Subject: contract\r\n\r\n" + "".join(f"{secrets.token_urlsafe(50)} \r\n" for _ in range(300))
        maildir = cluster.directory / "Maildir"
        (maildir / "cur").mkdir(parents=True)
        (maildir / "cur/1700000000.M1P1.host:2,S").write_bytes(email.encode())
        if arguments.control:
            with cluster.open_session(ADDRESS) as session:
                session.append("INBOX", None, None, email.encode())
        else:
            cluster.run_command("mailbox", "import", ADDRESS, "--maildir", maildir)
        cluster.deliver_email(ADDRESS, "last")
        time.sleep(1)
        cluster.kill_nodes(1, 2)
        cluster.stop_node(3)
        damage_email(cluster)
        cluster.start_node(3)
        wait_until(lambda: cluster.get_status().get("leaderless_shards"), 60, "storage3 to start")
        time.sleep(5)
        cluster.run_command("cluster", "force-recover", "--accept-data-loss", "--accept-single-copy")
        if not any("[Lost to disk damage]" in content for content in fetch_emails(cluster)):
            raise SetupError("the salvage has left no placeholder")
        result = cluster.run_command("mailbox", "import", ADDRESS, "--maildir", maildir)[1]
        return None if email in fetch_emails(cluster) else f"the import exited with 0 without restoring the email: {result}"


if __name__ == "__main__":
    run_main(run_scenario, __doc__, 22400)
