#!/usr/bin/env python3
"""`cluster force-recover` calls a shard not `lossy` although its disks are known to be restored (gaps-2; REP-9, IMP-4).

Trigger:  storage1 and storage2 are backed up. storage3 is killed. A client expunges UID 1, and an email is acknowledged.
          Both nodes are killed and restored, and all three start. The shard waits, and the operator recovers it by force.
          With --control, the two disks are emptied instead.
Expected: the plan says `lossy`, and INBOX gets a new UIDVALIDITY.
Got:      the plan says that nothing is lost. The email is gone, and the expunged UID exists again under the same UIDVALIDITY.
"""

import argparse
import shutil
import sys
import time

sys.dont_write_bytecode = True
from cluster_harness import Cluster, log_progress, run_main, wait_until
from forced_recovery_reuses_identifiers import ADDRESS, read_identifiers


def run_scenario(arguments: argparse.Namespace) -> str | None:
    with Cluster(arguments.base_port) as cluster:
        cluster.start_cluster()
        cluster.create_mailboxes([ADDRESS])
        cluster.deliver_emails(ADDRESS, "first", 2)
        time.sleep(1)
        for number in (1, 2):
            cluster.copy_data_directory(number, cluster.directory / f"backup{number}")
            cluster.wait_until_healthy()
        before = read_identifiers(cluster)
        cluster.kill_nodes(3)
        cluster.deliver_email(ADDRESS, "lost")
        with cluster.open_session(ADDRESS) as session:
            session.select("INBOX")
            session.uid("STORE", "1", "+FLAGS", r"(\Deleted)")
            session.expunge()
        cluster.kill_nodes(1, 2)
        for number in (1, 2):
            if arguments.control:
                shutil.rmtree(cluster.get_data_directory(number))
            else:
                cluster.restore_data_directory(number, cluster.directory / f"backup{number}")
        for number in (1, 2, 3):
            cluster.start_node(number)
        wait_until(lambda: "have all lost their data" in cluster.describe_status(3), 90, "the shard to wait for the operator")
        time.sleep(3)
        log_progress(cluster.describe_status(3))
        _, plan = cluster.run_command("cluster", "force-recover", "--accept-data-loss")
        log_progress(f"`cluster force-recover`: {plan['groups']}")
        after = read_identifiers(cluster)
        log_progress(f"before: {before}; after: {after}")
        violations = []
        if "lost" not in after.values() and not any(group["lossy"] for group in plan["groups"] if group["group"] != "coordinator"):
            violations.append("the plan says lossy=false, and an acknowledged email is lost")
        violations += [f"the expunged {key} exists again" for key in before.keys() & after.keys()
                       if key.startswith("UID") and key.endswith("/1")]
        return "; ".join(violations) or None


if __name__ == "__main__":
    run_main(run_scenario, __doc__, 22400)
