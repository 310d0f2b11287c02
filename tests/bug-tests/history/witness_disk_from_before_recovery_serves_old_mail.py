#!/usr/bin/env python3
"""A restored disk from before a forced recovery serves old mail, although the backup and a front-end have seen later writes (witness-1; the rest of L3).

Trigger:  the only node's disk is copied. A forced recovery follows, because that copy was restored once. Two emails arrive, and
          `backup create` succeeds. The machine reboots with the same copy again. The front-end keeps running.
Expected: the shard waits, as it did after the first restore.
Got:      it serves without the two emails, and accepts mail.
Control:  the second restore uses a copy from after the forced recovery, which lacks the same two emails.
"""

import secrets
import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "recovery"))
from cluster_harness import FRONTEND_POLLING_SECONDS, Cluster, log_progress, poll_until, run_main, wait_until

ADDRESS = "user@example.org"


def run_scenario(arguments):
    with Cluster(arguments.base_port, initial_node_count=1) as cluster:
        def restore_disk(copy_name):
            cluster.run_command("backup", "create")
            time.sleep(FRONTEND_POLLING_SECONDS)
            cluster.kill_nodes(1)
            cluster.simulate_reboot(1)
            cluster.restore_data_directory(1, cluster.directory / copy_name)
            cluster.start_node(1)
            wait_until(lambda: "has seen acknowledged writes" in cluster.describe_status() or cluster.try_read_inbox(ADDRESS), 120,
                       "service or its refusal")

        (cluster.directory / "store").mkdir()
        (cluster.directory / "key").touch(0o600)
        (cluster.directory / "key").write_text(secrets.token_hex(32))
        cluster.settings |= {"backup.url": f"file://{cluster.directory}/store", "backup.key_file": "key"}
        cluster.start_cluster()
        cluster.create_mailboxes([ADDRESS])
        cluster.deliver_email(ADDRESS, "first")
        cluster.copy_data_directory(1, cluster.directory / "before-recovery")
        cluster.deliver_email(ADDRESS, "abandoned")
        restore_disk("before-recovery")
        cluster.run_command("cluster", "force-recover", "--accept-data-loss")
        cluster.wait_until_healthy()
        cluster.read_inbox(ADDRESS)
        cluster.copy_data_directory(1, cluster.directory / "after-recovery")
        acknowledged = cluster.deliver_emails(ADDRESS, "later", 2)
        restore_disk("after-recovery" if arguments.control else "before-recovery")
        inbox = poll_until(lambda: cluster.try_read_inbox(ADDRESS), 15, 1)
        log_progress(cluster.describe_status())
        if not inbox or acknowledged <= set(inbox.values()):
            return None
        reply_code = cluster.try_deliver(ADDRESS, "new", "Test body.\r\n", "")
        return f"the shard serves {inbox} without {sorted(acknowledged)}, and a delivery gets {reply_code}"


if __name__ == "__main__":
    run_main(run_scenario, __doc__, 22600)
