#!/usr/bin/env python3
"""One body that fails its checksum on every replica stops the whole shard (shared-damage).

Trigger:  16 bytes of one email's body are zeroed on the disks of all three nodes, whose logs no longer hold it, and the nodes
          restart, so that the scrub reads it. With --control, one node's copy stays intact.
Expected: only that email fails, and another mailbox of the shard accepts and serves mail.
Got:      every replica leaves service and waits for a peer with an intact copy. The script then checks the documented remedy:
          after `cluster force-recover`, all other mail is readable, and the body reads `[Lost to disk damage]`.
"""

import argparse
import secrets
import sys
import time

sys.dont_write_bytecode = True
from cluster_harness import Cluster, SetupError, log_progress, poll_until, run_main, wait_until
from paused_survivor_erases_lost_mail import ADDRESS
from returning_replicas_erase_intact_body import fetch_emails

FILLER_ADDRESS = "filler@example.org"
OTHER_ADDRESS = "other@example.org"
NODE_NUMBERS = (1, 2, 3)
SERVICE_TIMEOUT = 60


def check_forced_recovery(cluster: Cluster, expected_subjects: set[str]) -> None:
    groups = cluster.run_command("cluster", "force-recover", "--accept-data-loss")[1]["groups"]
    log_progress(f"`cluster force-recover`: {groups}")
    cluster.deliver_email(OTHER_ADDRESS, "recovered", timeout=120)
    if missing_subjects := expected_subjects - set(cluster.read_inbox(OTHER_ADDRESS).values()):
        raise SetupError(f"the forced recovery lost {missing_subjects}")
    if "[Lost to disk damage]" not in (email := fetch_emails(cluster)[0]):
        raise SetupError(f"the damaged email ends with {email[-60:]!r}")
    log_progress(f"after the recovery: {cluster.describe_status()}")


def run_scenario(arguments: argparse.Namespace) -> str | None:
    with Cluster(arguments.base_port, settings={"storage.log_size": "16MiB"}) as cluster:
        cluster.start_cluster()
        cluster.create_mailboxes([ADDRESS, FILLER_ADDRESS, OTHER_ADDRESS])
        cluster.deliver_email(ADDRESS, "contract", "".join(f"{secrets.token_urlsafe(50)} \r\n" for _ in range(300)))
        segments = [wait_until(lambda: [path for path in cluster.get_data_directory(number).glob("shards/shard-0/*/*.segment")
                                        if path.stat().st_size > 6000], 30, "the email's segment")[0]
                    for number in NODE_NUMBERS]
        for number in NODE_NUMBERS * 2:
            cluster.trigger_checkpoint(number, FILLER_ADDRESS)
        subjects = cluster.deliver_emails(OTHER_ADDRESS, "before", 5)
        for segment in segments[1:] if arguments.control else segments:
            with segment.open("r+b") as file:
                file.seek(5000)
                file.write(bytes(16))
        for number in NODE_NUMBERS:
            cluster.stop_node(number)
        for number in NODE_NUMBERS:
            cluster.start_node(number)
        wait_until(lambda: any("ValuePointer" in cluster.read_node_log(number) for number in NODE_NUMBERS), 120,
                   "a node to read the damage")
        time.sleep(15)  # The other nodes' scrubs must have read it too.
        if poll_until(lambda: cluster.try_deliver(OTHER_ADDRESS, "after") == 250 and cluster.try_read_inbox(OTHER_ADDRESS),
                      SERVICE_TIMEOUT, 1):
            return None
        log_progress(cluster.describe_status())
        check_forced_recovery(cluster, subjects)
        return f"one damaged body made another mailbox unavailable for {SERVICE_TIMEOUT} s, until `cluster force-recover`"


if __name__ == "__main__":
    run_main(run_scenario, __doc__, 22400)
