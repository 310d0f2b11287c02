#!/usr/bin/env python3
"""After `cluster resume` with a restored disk, the shard serves without acknowledged mail (the rest of known item L4).

Trigger:  storage2 is backed up. storage3 is killed, and the other two acknowledge an email and are killed. storage2 is
          restored, and starts with storage3. The operator runs `cluster resume`. With --control, nothing is restored.
          rebooted: its machine also reboots. witnessed: the same, but storage3 has seen an email that the copy lacks.
          marked: a reboot and a block-level restore, followed by `disk mark-restored`. block-level: the same without that
          command, and the front-end restarts too. This is the documented limit: it equals a power failure, so the old data must
          serve. front-end: the same, but the front-end keeps running.
          storage3 reboots, except with the suffix `-continuous`. block-level-continuous omits `cluster resume`.
Expected: the command refuses, or the email is served. With `-continuous`, the shard does not serve before storage1 returns,
          or it serves every email under its UID.
Got:      the email is missing. Only storage1, which is down, has it.
"""

import sys
import time

sys.dont_write_bytecode = True
from cluster_harness import FRONTEND_POLLING_SECONDS, RESTORE_METHODS_BY_SCENARIO, Cluster, run_main
from continuous_replica_support import check_continuous_restart

ADDRESS = "user@example.org"
SCENARIOS = ("same-boot", "rebooted", "witnessed", "marked", "block-level", "front-end",
             "same-boot-continuous", "rebooted-continuous", "block-level-continuous")


def run_scenario(arguments):
    scenario = arguments.scenario.removesuffix("-continuous")
    with Cluster(arguments.base_port) as cluster:
        cluster.start_cluster()
        cluster.create_mailboxes([ADDRESS])
        cluster.deliver_email(ADDRESS, "first")
        time.sleep(1)
        cluster.copy_data_directory(2, cluster.directory / "backup")
        cluster.wait_until_healthy()
        if scenario == "witnessed":
            cluster.deliver_email(ADDRESS, "witnessed")
            time.sleep(4)
        cluster.kill_nodes(3)
        cluster.deliver_email(ADDRESS, "without-storage3")
        if scenario == "front-end":
            time.sleep(FRONTEND_POLLING_SECONDS)
        cluster.kill_nodes(1, 2)
        if scenario != "front-end":
            cluster.restart_frontend()
        if scenario != "same-boot":
            cluster.simulate_reboot(2)
        if not arguments.control:
            cluster.restore_data_directory(2, cluster.directory / "backup",
                                           RESTORE_METHODS_BY_SCENARIO[scenario])
        if arguments.scenario.endswith("-continuous"):
            return check_continuous_restart(cluster, ADDRESS, {1: "first", 2: "without-storage3"}, resume=scenario != "block-level")
        cluster.start_node(2)
        cluster.start_after_reboot(3)
        cluster.wait_until_leaderless(2, 3)
        if scenario == "block-level" and not arguments.control:
            serves_copy = cluster.resume_cluster() and set(cluster.read_inbox(ADDRESS).values()) == {"first"}
            return None if serves_copy else "the shard does not resume from the copy"
        if cluster.resume_cluster() and "without-storage3" not in cluster.read_inbox(ADDRESS).values():
            return "the resumed shard lacks an acknowledged email"
        return None


if __name__ == "__main__":
    run_main(run_scenario, __doc__, 22600, lambda parser: parser.add_argument("--scenario", choices=SCENARIOS, default="same-boot"))
