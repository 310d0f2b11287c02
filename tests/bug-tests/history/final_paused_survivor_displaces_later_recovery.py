#!/usr/bin/env python3
"""The survivor of an earlier forced recovery displaces a later recovery and its acknowledged mail (final-2; P1).

Trigger:  storage3 is recovered by force. The other two nodes return as conflicting. storage3 is paused before it has been copied, and
          `cluster force-recover` is repeated, as its output advises. The two acknowledge an email, and storage3 continues.
          The script repeats this until the first recovery has drawn the higher epoch, which has a probability of one half.
Expected: the two nodes keep serving, and storage3 is conflicting.
Got:      both leave service. storage3 serves a mailbox without that email, and defers deliveries.
Control:  the second recovery has drawn the higher epoch.
"""

import re
import signal
import sys
import time

sys.dont_write_bytecode = True
from local_cluster import build_email, run_reproduction, wait_until
from quorum_support import deliver_with_retries, get_status, log_progress, poll_until, read_log, wait_until_listening
from record_support import LoggedCluster
from vault_backup import list_subjects

ADDRESS = "user@example.com"
REQUEST = {"accept_data_loss": True}
MAX_ATTEMPT_COUNT = 12


def get_highest_term(cluster: LoggedCluster, *names: str) -> int:
    return max(int(term) for name in names for term in re.findall(r"leads group shard-0 in term (\d+)", read_log(cluster, name)))


def recover_twice(cluster: LoggedCluster) -> bool:
    """Leaves storage3 paused, and returns whether its epoch is the higher one."""
    *other_nodes, survivor = cluster.storage_nodes
    cluster.create_mailboxes([ADDRESS])
    deliver_with_retries(cluster, ADDRESS, build_email("shared"))
    time.sleep(1)
    cluster.kill_nodes(*other_nodes)
    time.sleep(5)
    cluster.call_api("POST", "/cluster/force-recover", REQUEST)
    for name in other_nodes:
        cluster.start_node(name)
    wait_until_listening(cluster, *other_nodes)
    wait_until(lambda: all(read_log(cluster, name).count("KEEP_CONFLICTING_HISTORY") >= 2 for name in other_nodes), 60, "the conflicts")
    cluster.signal_node(survivor, signal.SIGSTOP)
    time.sleep(5)
    wait_until(lambda: cluster.send_request(other_nodes[0], "POST", "/api/v1/cluster/force-recover", REQUEST, timeout_seconds=60)[0] == 200,
               60, "the second recovery", 1)
    deliver_with_retries(cluster, ADDRESS, build_email("acknowledged"))
    terms = get_highest_term(cluster, survivor), get_highest_term(cluster, *other_nodes)
    log_progress(f"the terms of the recoveries are {terms}")
    return terms[0] > terms[1]


def has_acknowledged_email(cluster: LoggedCluster) -> bool:
    try:
        subjects = list_subjects(cluster, ADDRESS)
    except (OSError, RuntimeError) as error:
        log_progress(f"the read failed: {error!r}")
        return False
    log_progress(f"the mailbox holds {subjects}")
    return "acknowledged" in subjects.get("INBOX", [])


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
    # A correct second recovery may always exceed the first epoch.
    return None


if __name__ == "__main__":
    run_reproduction(__doc__, reproduce_bug)
