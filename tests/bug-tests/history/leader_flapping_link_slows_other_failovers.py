#!/usr/bin/env python3
"""Short outages of one node's link slow the replacement of another node, which has never been silent (REP-17). Needs root.

Trigger:  storage1 is cut off four times for 3.5 s or less. When the cluster has been healthy for 10 s, storage2 is frozen.
Expected: its shards accept mail again after 400 to 600 ms, as in release 0.4.0.
Got:      they stop for more than 3 s, because storage1 has raised its timeouts for all its peers, and refuses its vote.
Control:  storage1 is not cut off.
"""

import signal
import subprocess
import sys
import time

sys.dont_write_bytecode = True
from leader_support import DeliveryProbe, get_leaderships
from local_cluster import run_reproduction, wait_until
from quorum_support import cut_links, enter_network_namespace, log_progress
from record_support import LoggedCluster

OUTAGES_SECONDS = (1.2, 1.8, 3.0, 3.5)
MAX_GAP_SECONDS = 2


def reproduce(options) -> str | None:
    enter_network_namespace()
    with LoggedCluster(options.base_port, shard_count=3, heap="384m", uses_group_ids=True) as cluster, DeliveryProbe(cluster) as probe:
        time.sleep(10)
        for outage_seconds in () if options.control else OUTAGES_SECONDS:
            cut_links(cluster, ("storage1", "storage2"), ("storage1", "storage3"))
            time.sleep(outage_seconds)
            subprocess.run(["nft", "delete", "table", "inet", "quorum"], check=True)
            time.sleep(5)
        cluster.wait_until_healthy()
        time.sleep(10)
        wait_until(lambda: get_leaderships(cluster)["storage2"], 60, "a leadership on storage2")
        log_progress(f"leaderships: {get_leaderships(cluster)}")
        start_seconds = time.monotonic()
        cluster.signal_node("storage2", signal.SIGSTOP)
        time.sleep(8)
        gap_seconds = probe.find_longest_gap(start_seconds)
        log_progress(f"longest gap {gap_seconds:.2f} s; failures {probe.list_failures(start_seconds)}")
        return f"the shards of the frozen storage2 accepted no mail for {gap_seconds:.1f} s" if gap_seconds > MAX_GAP_SECONDS else None


run_reproduction(__doc__, reproduce)
