#!/usr/bin/env python3
"""Two conflicting replicas pass for an intact majority, so a recovery that loses mail is called lossless (proof-4; REP-9, IMP-3).

Trigger:  the shard is recovered by force from storage3, which acknowledges an email. The other nodes return as conflicting.
          storage3 is lost before they are discarded, and the shard is recovered from them. With --control, only storage1 returns.
Expected: the plan says `lossy`, and INBOX gets a new UIDVALIDITY.
Got:      `lossy` is false although the email is lost, and UIDVALIDITY falls to its first value.
"""

import argparse
import sys
import time

sys.dont_write_bytecode = True
from cluster_harness import Cluster, SetupError, log_progress, run_main, wait_until

ADDRESS = "user@example.org"


def read_uid_validity(cluster: Cluster) -> int:
    with cluster.open_session(ADDRESS) as session:
        session.select("INBOX", readonly=True)
        return int(session.response("UIDVALIDITY")[1][0])


def run_scenario(arguments: argparse.Namespace) -> str | None:
    with Cluster(arguments.base_port) as cluster:
        cluster.start_cluster()
        cluster.create_mailboxes([ADDRESS])
        cluster.deliver_email(ADDRESS, "shared")
        uid_validities = [read_uid_validity(cluster)]
        time.sleep(1)
        cluster.kill_nodes(1, 2)
        cluster.force_recovery(3)
        cluster.deliver_email(ADDRESS, "lost")
        uid_validities.append(read_uid_validity(cluster))
        numbers = (1,) if arguments.control else (1, 2)
        for number in numbers:
            cluster.start_node(number)
        wait_until(lambda: cluster.describe_status(3).count("shard 0: its history conflicts") == len(numbers), 60, "the conflicts")
        cluster.kill_nodes(3)
        time.sleep(3)
        groups = cluster.run_command("cluster", "force-recover", "--accept-data-loss")[1]["groups"]
        log_progress(groups)
        if list(cluster.read_inbox(ADDRESS).values()) != ["shared"]:
            raise SetupError("the second recovery has not lost exactly one email")
        uid_validities.append(read_uid_validity(cluster))
        is_lossy = next(group["lossy"] for group in groups if group["group"] == "0")
        if is_lossy and uid_validities[2] > max(uid_validities[:2]):
            return None
        return f"an acknowledged email is lost; lossy={is_lossy}, and the UIDVALIDITY values were {uid_validities}"


if __name__ == "__main__":
    run_main(run_scenario, __doc__, 22400)
