#!/usr/bin/env python3
"""`cluster status` calls a replica healthy until a client, the scrub or the replica comparison reads its damage.

Trigger: four bytes of a follower's last body are damaged. A low storage.scrub_rate stands for a large shard.
Expected: this is a documented limit. Within 20 s the body is repaired, or the cluster is not healthy, or the follower's
          `scrub_age_seconds` shows that its last pass ended before the damage.
Control: no damage.
"""

import random
import sys
import time

sys.dont_write_bytecode = True
from harness import Cluster, build_email, find_bytes, generate_incompressible_body, run_script, wait_until

ADDRESS = "user@example.com"
DETECTION_TIMEOUT = 20


def check(arguments):
    generator = random.Random(1)
    with Cluster(arguments.base_port, "--set", "storage.scrub_rate=64KiB") as cluster:
        cluster.create_mailboxes([ADDRESS])
        follower = min(set(cluster.list_storage_nodes()) - {wait_until(cluster.find_leader, 30, "a leader")})
        for index in range(20):
            email = build_email(f"email{index}", generate_incompressible_body(generator, 900_000))
            cluster.send_email([ADDRESS], email)
        email = build_email("last", generate_incompressible_body(generator, 20_000))
        cluster.send_email([ADDRESS], email)
        needle = email[-5000:-4960]
        directory = cluster.get_data_directory(follower) / "shards"
        path, offset = wait_until(lambda: find_bytes(directory, "*.segment", needle), 20, "the body")
        if not arguments.control:
            with path.open("r+b") as file:
                file.seek(offset)
                file.write(bytes(4))
        time.sleep(DETECTION_TIMEOUT)
        status = cluster.get_status()
        scrub_age = next(node.get("scrub_age_seconds") for node in status["nodes"] if node["name"] == follower)
        if status.get("healthy") and not find_bytes(directory, "*.segment", needle) and (scrub_age or 0) < DETECTION_TIMEOUT:
            return f"{follower} is healthy with a scrub age of {scrub_age}, {DETECTION_TIMEOUT} s after {path.name} was damaged"
        return None


run_script(check, 23600, __doc__)
