#!/usr/bin/env python3
"""Disks that are restored at block level serve without acknowledged mail, although the backup has it (L3, L4, replication-1).

Trigger:  all disks are copied. An email arrives, and `backup create` succeeds. All machines reboot with the copies. The scenario
          `one-node` has one storage node. With --control, the machines only reboot.
Expected: the shard waits, the status names the backup, and `cluster resume` refuses. After a forced recovery the shard serves, also
          after a further reboot.
"""

import secrets
import sys

sys.dont_write_bytecode = True
from cluster_harness import Cluster, log_progress, run_main, wait_until

ADDRESS = "user@example.org"


def run_scenario(arguments):
    numbers = (1,) if arguments.scenario == "one-node" else (1, 2, 3)
    with Cluster(arguments.base_port, initial_node_count=len(numbers)) as cluster:
        def reboot_nodes(restores_disks):
            cluster.kill_nodes(*numbers)
            cluster.restart_frontend()
            for number in numbers:
                cluster.simulate_reboot(number)
                if restores_disks:
                    cluster.restore_data_directory(number, cluster.directory / f"copy{number}")
                cluster.start_node(number)

        (cluster.directory / "store").mkdir()
        (cluster.directory / "key").touch(0o600)
        (cluster.directory / "key").write_text(secrets.token_hex(32))
        cluster.settings |= {"backup.url": f"file://{cluster.directory}/store", "backup.key_file": "key"}
        cluster.start_cluster()
        cluster.create_mailboxes([ADDRESS])
        cluster.deliver_email(ADDRESS, "first")
        for number in numbers:
            cluster.copy_data_directory(number, cluster.directory / f"copy{number}")
            cluster.wait_until_healthy()
        cluster.deliver_email(ADDRESS, "second")
        cluster.run_command("backup", "create")
        reboot_nodes(not arguments.control)
        wait_until(lambda: "has seen acknowledged writes" in cluster.describe_status() or cluster.try_read_inbox(ADDRESS), 120, "service or its refusal")
        if inbox := cluster.try_read_inbox(ADDRESS):
            return None if "second" in inbox.values() else f"the shard serves without an acknowledged email: {inbox}"
        log_progress(cluster.describe_status())
        if cluster.resume_cluster():
            return "`cluster resume` accepts the restored disks"
        log_progress(cluster.run_command("cluster", "force-recover", "--accept-data-loss"))
        cluster.wait_until_healthy()
        reboot_nodes(False)
        inbox = cluster.read_inbox(ADDRESS)
        return None if set(inbox.values()) == {"first"} else f"after the forced recovery, the shard serves {inbox}"


if __name__ == "__main__":
    run_main(run_scenario, __doc__, 22600, lambda parser: parser.add_argument(
        "--scenario", choices=("three-nodes", "one-node"), default="three-nodes"))
