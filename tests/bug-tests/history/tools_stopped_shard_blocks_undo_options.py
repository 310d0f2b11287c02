#!/usr/bin/env python3
"""While one shard is stopped, further options of an undo are refused, although the undo need not wait for it (CSD-5, CSD-6).

Trigger:  two of five storage nodes are down, which stops a shard but not the coordinator. By scenario:
          snapshot: the operator creates a snapshot, and later rewinds one mailbox of a running shard to it.
          filter:   the operator sets a filter, purges that mailbox, and cancels the purge from `--to filter:1`.
          skip:     the operator excludes a mailbox of the stopped shard with `undo replay --allow-unavailable --skip`.
Expected: the request is accepted.
Got:      409 "not recorded on every shard yet"; 400 "op1 precedes the rewind point filter:1", which is false; 503.
Control:  the nodes keep running.
"""

import sys
import time

sys.dont_write_bytecode = True
from local_cluster import LocalCluster, run_reproduction, wait_until
from quorum_support import get_shard, get_status, list_hosts
from tools_support import start_cluster

STOPPED_NODES = ("storage4", "storage5")


def reproduce(options) -> str | None:
    with start_cluster(LocalCluster(options.base_port, storage_node_count=5, shard_count=5, heap="384m")) as cluster:
        addresses = [f"user{index}@example.com" for index in range(30)]
        cluster.create_mailboxes(addresses)
        addresses_by_stop = {set(STOPPED_NODES) <= set(list_hosts(cluster, get_shard(cluster, address))): address for address in addresses}
        running_address, stopped_address = addresses_by_stop[False], addresses_by_stop[True]
        if not options.control:
            cluster.kill_nodes(*STOPPED_NODES)
            time.sleep(5)
            wait_until(lambda: get_status(cluster)["leaderless_shards"], 30, "a leaderless shard")

        def post_once(path: str, body: dict) -> tuple[int, dict]:
            return cluster.send_request("storage1", "POST", f"/api/v1{path}", body, timeout_seconds=60)

        if options.scenario == "snapshot":
            post_once("/snapshots", {"name": "before"})
            status, result = post_once("/undo/rewind", {"to": "snapshot:before", "mailboxes": [running_address]})
        elif options.scenario == "filter":
            post_once("/filters", {"source": "keep;"})
            time.sleep(2)
            operation = cluster.call_api("POST", "/purges", {"folder": "INBOX", "older_than": "0s", "mailbox": running_address})
            status, result = post_once("/undo/run", {"to": "filter:1", "mailboxes": [running_address], "cancel_operations": [operation["operation_id"]]})
        else:
            cluster.wait_for_undo(cluster.call_api("POST", "/undo/rewind", {"to": "1s", "allow_unavailable": True})["id"])
            status, result = post_once("/undo/replay", {"allow_unavailable": True, "skip": [stopped_address]})
        return None if status == 200 else f"with leaderless shards {get_status(cluster)['leaderless_shards']}, the status is {status}: {result}"


run_reproduction(__doc__, reproduce, ("snapshot", "filter", "skip"))
