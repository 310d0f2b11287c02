#!/usr/bin/env python3
"""One damaged body keeps a replica out of service for good, because its checkpoint's checksum includes the damage.

Trigger: four bytes of a recently delivered body are damaged on a follower, before its next checkpoint. The user deletes
other mail of the same segment file, and the compaction moves the body. A low storage.scrub_rate stands for a large shard,
where the scrub takes hours to arrive.
Expected: the follower is repaired or rebuilt from its two intact peers within 2 minutes (REP-1, REP-7).
Got: it finds its own checkpoint intact, installs it, and fails at the same log entry, every 10 s and also after a restart.
Control: the body is damaged after the checkpoint that first includes it.
"""

import random
import sys

sys.dont_write_bytecode = True
from harness import (Cluster, SetupError, build_email, find_bytes, generate_incompressible_body, log_progress, run_script,
                     trigger_checkpoints, wait_until)

ADDRESS = "user@example.com"
FILLER_ADDRESS = "filler@example.com"
RECOVERY_TIMEOUT = 130


def wait_for_recovery(cluster, timeout):
    """Returns whether three successive samples of `cluster status` were healthy within `timeout` seconds."""
    try:
        wait_until(lambda: all(cluster.get_status().get("healthy") for _ in range(3)), timeout, "a healthy cluster", 3)
        return True
    except SetupError:
        log_progress(f"problems: {cluster.get_status().get('problems')}")
        return False


def check(arguments):
    generator = random.Random(1)
    options = ["--retention", "10s", "--set", "storage.log_size=8MiB", "--set", "storage.scrub_rate=64KiB"]
    with Cluster(arguments.base_port, *options) as cluster:
        cluster.create_mailboxes([ADDRESS, FILLER_ADDRESS])
        leader = wait_until(cluster.find_leader, 30, "a leader")
        follower = min(set(cluster.list_storage_nodes()) - {leader})
        for index in range(20):
            cluster.send_email([ADDRESS], build_email(f"deleted{index}", generate_incompressible_body(generator, 150_000)))
        email = build_email("kept", generate_incompressible_body(generator, 20_000))
        needle = email[-5000:-4960]
        cluster.send_email([ADDRESS], email)
        shard_directory = cluster.get_data_directory(follower) / "shards"
        path, offset = wait_until(lambda: find_bytes(shard_directory, "*.segment", needle), 20, "the body", 0.05)
        if arguments.control:
            trigger_checkpoints(cluster, follower, FILLER_ADDRESS, 2)
        with path.open("r+b") as file:
            file.seek(offset)
            file.write(bytes(4))
        log_progress(f"damaged {path.name} on the follower {follower}")
        trigger_checkpoints(cluster, follower, FILLER_ADDRESS, 2)
        with cluster.open_session(ADDRESS) as session:
            session.execute_command("SELECT INBOX")
            session.expunge_uids("1:20")
        leader_directory = cluster.get_data_directory(leader) / "shards"
        wait_until(lambda: not list(leader_directory.rglob(path.name)), 240, f"the compaction of {path.name}")
        log_progress(f"the leader has compacted and deleted {path.name}")
        if wait_for_recovery(cluster, RECOVERY_TIMEOUT):
            return None
        failure_count = cluster.read_log(follower).count("is out of service")
        cluster.run_command("cluster", "stop-node", follower)
        cluster.run_command("cluster", "start-node", follower, check=False)
        log_progress(f"healthy after a restart of {follower}: {wait_for_recovery(cluster, 40)}")
        return (f"{follower} is still out of service {RECOVERY_TIMEOUT} s after one damaged body, "
                f"after {failure_count} resets, although both peers are intact")


run_script(check, 23800, __doc__)
