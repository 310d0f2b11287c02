#!/usr/bin/env python3
"""A body that is damaged on both replicas that have it stops the whole shard when the third needs a checkpoint (shared-damage).

Trigger:  one node is killed, and misses an email and more entries than the log keeps. One byte of that body is damaged on both other
          nodes, and no client reads it. The node returns with its disk, or in the scenario `emptied` with an empty one.
Expected: only that email is lost. Other mail is served, and the cluster becomes healthy.
Got:      the returning replica answers UNKNOWN, so both others find their checkpoints damaged and leave service. The shard stays stopped.
Control:  one of the two replicas has no damage.
"""

import contextlib
import shutil
import sys
import time
import uuid

sys.dont_write_bytecode = True
from damage_support import ADDRESS, FILLER_ADDRESS, SMALL_LOG_OPTION, build_text, damage_segments, log_status, trigger_checkpoint, try_fetch
from local_cluster import build_email, run_reproduction
from record_support import LoggedCluster, deliver_email, get_data_directory, log_progress, wait_until_listening

OBSERVATION_SECONDS = 90


def reproduce(options) -> str | None:
    text = build_text("letter", 8)
    with LoggedCluster(options.base_port, (SMALL_LOG_OPTION,), shard_count=1, heap="384m") as cluster:
        cluster.create_mailboxes([ADDRESS, FILLER_ADDRESS])
        for index in range(20):
            deliver_email(cluster, [FILLER_ADDRESS], build_email(f"early{index}"))
        cluster.kill_nodes("storage3")
        deliver_email(cluster, [ADDRESS], build_email("contract") + text)
        for _ in range(3):
            trigger_checkpoint(cluster, ("storage1", "storage2"))
        for name in ("storage1",) if options.control else ("storage1", "storage2"):
            damage_segments(cluster, name, text[3000:3060])
        if options.scenario == "emptied":
            shutil.rmtree(get_data_directory(cluster, "storage3"))
        cluster.start_node("storage3")
        wait_until_listening(cluster, "storage3")
        delivery_time = start_time = time.monotonic()
        while time.monotonic() - start_time < OBSERVATION_SECONDS:
            with contextlib.suppress(TimeoutError):
                deliver_email(cluster, [FILLER_ADDRESS], build_email(uuid.uuid4().hex), 3)
                delivery_time = time.monotonic()
                if cluster.send_request("storage1", "GET", "/api/v1/cluster")[1].get("healthy"):
                    log_progress(f"healthy after {delivery_time - start_time:.0f} s; the email ends with {(try_fetch(cluster) or b'')[-30:]}")
                    return None
            time.sleep(1)
        log_status(cluster, "storage1")
        return f"the cluster is unhealthy after {OBSERVATION_SECONDS} s; the last delivery was {time.monotonic() - delivery_time:.0f} s ago"


run_reproduction(__doc__, reproduce, ("lagging", "emptied"))
