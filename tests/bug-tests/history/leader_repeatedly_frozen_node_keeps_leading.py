#!/usr/bin/env python3
"""A node that freezes again and again keeps its shards through every freeze, and the status shows nothing (REP-12, REP-17).

Trigger:  storage2 is frozen for 3 s whenever it has led a shard for 4 s, six times.
Expected: its shards are taken over after 400 to 600 ms, as in release 0.4.0, or it stops receiving leaderships.
Got:      from the third or fourth time on, its shards stop for the whole freeze, and deliveries fail.
Control:  only the last freeze happens.
"""

import signal
import sys
import time

sys.dont_write_bytecode = True
from leader_support import DeliveryProbe, get_leaderships
from local_cluster import run_reproduction
from quorum_support import get_status, log_progress, poll_until
from record_support import LoggedCluster

FREEZE_SECONDS = 3
MAX_GAP_SECONDS = 2.5


def reproduce(options) -> str | None:
    with LoggedCluster(options.base_port, shard_count=3, heap="384m") as cluster, DeliveryProbe(cluster) as probe:
        time.sleep(10)
        for _ in range(1 if options.control else 6):
            if not poll_until(lambda: get_leaderships(cluster)["storage2"], 30):
                return None
            time.sleep(4)
            start_seconds = time.monotonic()
            cluster.signal_node("storage2", signal.SIGSTOP)
            time.sleep(FREEZE_SECONDS)
            cluster.signal_node("storage2", signal.SIGCONT)
            time.sleep(2)
            gap_seconds, status = probe.find_longest_gap(start_seconds), get_status(cluster)
            log_progress(f"gap {gap_seconds:.2f} s; failures {probe.list_failures(start_seconds)}; healthy {status['healthy']}; {status['warnings']}")
        return f"the shards of storage2 accepted no mail for {gap_seconds:.1f} s of its last freeze" if gap_seconds > MAX_GAP_SECONDS else None


run_reproduction(__doc__, reproduce)
