#!/usr/bin/env python3
"""The survivor of a forced recovery that no other replica has seen displaces a later recovery (final-2; P1).

Trigger:  storage3 is recovered by force, and paused before the other two nodes return. They are recovered by force too and acknowledge
          an email, and storage3 continues. The script repeats this until the first recovery has drawn the higher epoch.
Expected: the two nodes keep serving, and storage3 is conflicting.
Got:      the acknowledged email cannot be read.
Control:  the second recovery has drawn the higher epoch.
"""

import signal
import sys
import time

sys.dont_write_bytecode = True
from final_paused_survivor_displaces_later_recovery import ADDRESS, MAX_ATTEMPT_COUNT, REQUEST, get_highest_term, has_acknowledged_email
from local_cluster import build_email, run_reproduction, wait_until
from quorum_support import deliver_with_retries, get_status, log_progress, poll_until, wait_until_listening
from record_support import LoggedCluster


def recover_twice(cluster: LoggedCluster) -> bool:
    """Leaves storage3 paused, and returns whether its epoch is the higher one."""
    *other_nodes, survivor = cluster.storage_nodes
    cluster.create_mailboxes([ADDRESS])
    deliver_with_retries(cluster, ADDRESS, build_email("shared"))
    time.sleep(1)
    cluster.kill_nodes(*other_nodes)
    time.sleep(5)
    cluster.call_api("POST", "/cluster/force-recover", REQUEST)
    cluster.signal_node(survivor, signal.SIGSTOP)
    for name in other_nodes:
        cluster.start_node(name)
    wait_until_listening(cluster, *other_nodes)
    time.sleep(5)
    wait_until(lambda: cluster.send_request(other_nodes[0], "POST", "/api/v1/cluster/force-recover", REQUEST, timeout_seconds=60)[0] == 200,
               60, "the second recovery", 1)
    deliver_with_retries(cluster, ADDRESS, build_email("acknowledged"))
    terms = get_highest_term(cluster, survivor), get_highest_term(cluster, *other_nodes)
    log_progress(f"the terms of the recoveries are {terms}")
    return terms[0] > terms[1]


def reproduce_bug(options) -> str | None:
    for _ in range(MAX_ATTEMPT_COUNT):
        with LoggedCluster(options.base_port, ("--set", "storage.memory=128MiB"), shard_count=1) as cluster:
            if recover_twice(cluster) == options.control:
                continue
            cluster.signal_node("storage3", signal.SIGCONT)
            time.sleep(10)
            if poll_until(lambda: has_acknowledged_email(cluster), 15, 5):
                return None
            return f"the acknowledged email cannot be read; the problems are {get_status(cluster)['problems']}"
    return None


if __name__ == "__main__":
    run_reproduction(__doc__, reproduce_bug)
