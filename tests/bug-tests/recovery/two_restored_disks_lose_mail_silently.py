#!/usr/bin/env python3
"""With two disks of a group restored from copies, acknowledged mail is lost without a warning (the rest of known item L3).

Trigger:  storage1 and storage2 are backed up. storage3 is killed, and the other two acknowledge 5 emails. Both are killed
          and restored. All three start. With --control, only storage2 is restored.
          rebooted: their machines also reboot. witnessed: the same, but storage3 has seen an email that the copies lack.
          marked: a reboot and a block-level restore, followed by `disk mark-restored`. block-level: the same without that
          command, and the front-end restarts too. This is the documented limit: it equals a power failure, so the old data must
          serve. front-end: the same, but the front-end keeps running.
Expected: the emails stay, or the shard waits for an operator.
Got:      the shard serves the old mailbox.
"""

import sys
import time

sys.dont_write_bytecode = True
from cluster_harness import FRONTEND_POLLING_SECONDS, RESTORE_METHODS_BY_SCENARIO, Cluster, poll_until, run_main

ADDRESS = "user@example.org"


def run_scenario(arguments):
    with Cluster(arguments.base_port) as cluster:
        cluster.start_cluster()
        cluster.create_mailboxes([ADDRESS])
        cluster.deliver_email(ADDRESS, "first")
        numbers = (2,) if arguments.control else (1, 2)
        for number in numbers:
            cluster.copy_data_directory(number, cluster.directory / f"backup{number}")
        cluster.wait_until_healthy()
        if arguments.scenario == "witnessed":
            cluster.deliver_email(ADDRESS, "witnessed")
            time.sleep(4)
        cluster.kill_nodes(3)
        acknowledged = cluster.deliver_emails(ADDRESS, "without-storage3", 5)
        if arguments.scenario == "front-end":
            time.sleep(FRONTEND_POLLING_SECONDS)
        cluster.kill_nodes(1, 2)
        if arguments.scenario != "front-end":
            cluster.restart_frontend()
        for number in numbers:
            if arguments.scenario != "same-boot":
                cluster.simulate_reboot(number)
            cluster.restore_data_directory(number, cluster.directory / f"backup{number}",
                                           RESTORE_METHODS_BY_SCENARIO[arguments.scenario])
        for number in (1, 2, 3):
            cluster.start_node(number)
        inbox = poll_until(lambda: cluster.try_read_inbox(ADDRESS), 45, 1)
        missing = acknowledged - set(inbox.values()) if inbox else set()
        if arguments.scenario == "block-level" and not arguments.control:
            return None if inbox and set(inbox.values()) == {"first"} else f"the shard does not serve the copies: {inbox}"
        return f"{len(missing)} acknowledged emails are lost: {cluster.describe_status()}" if missing else None


if __name__ == "__main__":
    run_main(run_scenario, __doc__, 22600, lambda parser: parser.add_argument(
        "--scenario", choices=("same-boot", "rebooted", "witnessed", "marked", "block-level", "front-end"), default="same-boot"))
