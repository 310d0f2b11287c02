#!/usr/bin/env python3
"""While one shard is stopped, no undo can cancel a purge, not even for the running shards (CSD-5, CSD-6).

Trigger:  two of five storage nodes are down, which stops some shards but not the coordinator. An operator purges INBOX of every
          mailbox by mistake. The running shards remove their mail, and the operation waits for the others.
Expected: `undo run --cancel-operation` repairs the running shards with `--allow-unavailable`, and one of their mailboxes with `--mailbox`.
Got:      both are refused with "operation op1 is still running". Nothing stops the purge, so the stopped shards run it when they return.
Control:  the nodes fail just after the purge.
"""

import sys
import time

sys.dont_write_bytecode = True
from local_cluster import AdminError, LocalCluster, run_reproduction, wait_until
from quorum_support import get_shard, get_status, list_hosts
from tools_support import count_messages, start_cluster
from vault_backup import deliver_email

STOPPED_NODES = ("storage4", "storage5")


def reproduce(options) -> str | None:
    with start_cluster(LocalCluster(options.base_port, storage_node_count=5, shard_count=5, heap="384m")) as cluster:
        addresses = [f"user{index}@example.com" for index in range(30)]
        cluster.create_mailboxes(addresses)
        address = next(address for address in addresses if not set(STOPPED_NODES) <= set(list_hosts(cluster, get_shard(cluster, address))))
        deliver_email(cluster, address, "important")

        def stop_nodes() -> None:
            cluster.kill_nodes(*STOPPED_NODES)
            time.sleep(5)
            wait_until(lambda: get_status(cluster)["leaderless_shards"], 30, "a leaderless shard")

        if not options.control:
            stop_nodes()
        operation = cluster.call_api("POST", "/purges", {"folder": "INBOX", "older_than": "0s"})
        wait_until(lambda: count_messages(cluster, address) == 0, 60, f"the purge of {address}")
        if options.control:
            stop_nodes()
        scope = {"mailboxes": [address]} if options.scenario == "mailbox" else {"allow_unavailable": True}
        try:
            cluster.call_api("POST", "/undo/run", {"to": operation["rewind_point"], "cancel_operations": [operation["operation_id"]], **scope})
        except AdminError as error:
            return f"with leaderless shards {get_status(cluster)['leaderless_shards']}, the undo with {scope} is refused: {error.body}"
        wait_until(lambda: count_messages(cluster, address) == 2, 120, f"the email and the notice in {address}")
    return None


run_reproduction(__doc__, reproduce, ("allow-unavailable", "mailbox"))
