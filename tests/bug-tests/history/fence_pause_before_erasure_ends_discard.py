#!/usr/bin/env python3
"""A pause of the survivor after a discard's verification still ends that discard, so its shard defers mail (fence-2).

Trigger:  two nodes with later mail are killed, and the third is recovered by force. The two return, and `cluster force-recover` discards
          their replicas. The survivor pauses for 2 s while a replica writes its kept data.
Expected: the discards continue, as the changelog says of a short pause, and every shard accepts mail.
Got:      both replicas stay conflicting, and deliveries are deferred until the command is repeated.
Control:  no pause.
"""

import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor

sys.dont_write_bytecode = True
from local_cluster import build_email, run_reproduction, wait_until
from quorum_support import deliver_with_retries, get_status, log_progress, poll_until, read_log, wait_until_listening
from record_support import LoggedCluster

ADDRESS = "user@example.com"
REQUEST = {"accept_data_loss": True}


def reproduce_bug(options) -> str | None:
    with LoggedCluster(options.base_port, ("--set", "storage.memory=128MiB"), shard_count=1) as cluster, ThreadPoolExecutor() as executor:
        *abandoned_nodes, survivor = cluster.storage_nodes

        def has_begun_discard() -> bool:
            lines = [line for name in abandoned_nodes for line in read_log(cluster, name).splitlines()]
            return any("shard-0" in line and "ADOPT_NEW_HISTORY" in line for line in lines)

        cluster.create_mailboxes([ADDRESS])
        deliver_with_retries(cluster, ADDRESS, build_email("shared"))
        time.sleep(1)
        cluster.kill_nodes(survivor)
        deliver_with_retries(cluster, ADDRESS, build_email("abandoned", size_bytes=5_000_000))
        cluster.kill_nodes(*abandoned_nodes)
        cluster.start_node(survivor)
        wait_until_listening(cluster, survivor)
        time.sleep(3)
        cluster.call_api("POST", "/cluster/force-recover", REQUEST)
        for name in abandoned_nodes:
            cluster.start_node(name)
        wait_until(lambda: all(read_log(cluster, name).count("KEEP_CONFLICTING_HISTORY") >= 2 for name in abandoned_nodes), 60, "the conflicts")
        time.sleep(2)

        response = executor.submit(cluster.send_request, survivor, "POST", "/api/v1/cluster/force-recover", REQUEST, timeout_seconds=90)
        wait_until(has_begun_discard, 40, "the discard of shard 0", 0.001)
        if not options.control:
            cluster.signal_node(survivor, signal.SIGSTOP)
            time.sleep(2)
            cluster.signal_node(survivor, signal.SIGCONT)
        status, body = response.result()
        log_progress(f"force-recover: status {status}, {({key: value for key, value in body.items() if key != 'risk'})}")
        if poll_until(lambda: get_status(cluster)["healthy"], 25):
            deliver_with_retries(cluster, ADDRESS, build_email("later"))
            return None
        outcome, reply = cluster.open_smtp().send_email([ADDRESS], build_email("later"))[0]
        return None if outcome == "ok" else f"`cluster force-recover` got status {status}, and 25 s later a delivery gets {reply!r}"


if __name__ == "__main__":
    run_reproduction(__doc__, reproduce_bug)
