#!/usr/bin/env python3
"""The recovery fence stops a shard although two of its three replicas run with intact disks (known item H10).

Trigger:  storage2 and storage3 are killed, and storage2 starts again. With --control, storage3 starts too.
          rebooted: storage2's machine reboots meanwhile.
Expected: the shard accepts mail within 30 s. After a reboot it must wait, since the disk may be restored, until `cluster resume`.
Got:      it waits for storage3 or for `cluster resume`.
"""

import sys

sys.dont_write_bytecode = True
from cluster_harness import Cluster, poll_until, run_main

ADDRESS = "user@example.org"


def run_scenario(arguments):
    with Cluster(arguments.base_port) as cluster:
        cluster.start_cluster()
        cluster.create_mailboxes([ADDRESS])
        cluster.kill_nodes(2, 3)
        if arguments.scenario == "rebooted":
            cluster.simulate_reboot(2)
        for number in (2, 3) if arguments.control else (2,):
            cluster.start_node(number)
        if arguments.scenario == "rebooted" and not arguments.control:
            cluster.wait_until_leaderless(1, 2)
            if poll_until(lambda: cluster.try_deliver(ADDRESS, "before-resume") == 250, 8, 1):
                return "the shard serves with a rebooted disk that no other replica confirms"
            cluster.resume_cluster()
        if poll_until(lambda: cluster.try_deliver(ADDRESS, "after-restart") == 250, 30, 1):
            return None
        return f"no email is accepted for 30 s: {cluster.describe_status()}"


if __name__ == "__main__":
    run_main(run_scenario, __doc__, 22600,
             lambda parser: parser.add_argument("--scenario", choices=("same-boot", "rebooted"), default="same-boot"))
