#!/usr/bin/env python3
"""After a forced recovery of one shard, an open undo commits a replaced repair there, or can never end.

Trigger: five storage nodes. One replica of a shard is down while the operator runs the last `undo repair` and `undo replay`.
The other two replicas are then lost, and `cluster force-recover` restarts the shard from the first, which has all mail. The
cluster is healthy again and the undo is `replayed`, so the operator commits it. With `--control` the survivor is never down.

--scenario replaced (default): the survivor has the replay of an earlier repair, which the operator has replaced because it
discards all mail. Expected: the commit applies the revision that it names, or is refused. Got: the undo is `committed`, and
that shard has applied the replaced repair and removed the mail.

--scenario unreplayed: the survivor has no replay. Expected: the undo commits or can be aborted. Got: the shard refuses the
commit with "run `undo replay` first", while the other shards commit. The coordinator refuses `undo replay`, `undo abort` and
every new undo, for good.
"""

import shutil
import sys
import time

sys.dont_write_bytecode = True
from local_cluster import AdminError, LocalCluster, build_email, run_reproduction, wait_until

SHARD_COUNT = 5
ADDRESSES = [f"user{index}@example.com" for index in range(20)]


def list_hosts(cluster: LocalCluster, group: str) -> set[str]:
    return {name for name in cluster.storage_nodes if (cluster.directory / "data" / name / "raft" / "groups" / group).exists()}


def replay_repair(cluster: LocalCluster, undo_id: str, source: str) -> dict:
    for step, body in (("repair", {"filter": source}), ("replay", {})):
        cluster.call_api("POST", f"/undo/{step}", body)
        status = cluster.wait_for_undo(undo_id)
    return status


def replace_lost_nodes(cluster: LocalCluster, survivor: str, lost_nodes: list[str]) -> None:
    cluster.kill_nodes(*lost_nodes)
    if cluster.processes[survivor].poll() is not None:
        cluster.start_node(survivor)
    wait_until(lambda: cluster.send_request(survivor, "GET", "/healthz")[0] == 200, 60, f"the start of {survivor}")
    time.sleep(4)
    plan = cluster.call_api("POST", "/cluster/force-recover", {"accept_data_loss": True})
    print("recovered:", {group["group"]: group["survivor"] for group in plan["groups"]})
    for name in lost_nodes:
        shutil.rmtree(cluster.directory / "data" / name)
        cluster.start_node(name)
    cluster.wait_until_healthy()


def list_refused_steps(cluster: LocalCluster) -> list[str]:
    """Tries each command that could end the undo. Returns the refusals, or nothing if one is accepted."""
    refusals = []
    for step, body in (("replay", {}), ("abort", {}), ("rewind", {"to": "filter:1"})):
        try:
            cluster.call_api("POST", f"/undo/{step}", body)
            return []
        except AdminError as error:
            refusals.append(f"undo {step}: {error.body['error']}")
    return refusals


def choose_shard(cluster: LocalCluster) -> tuple[list[str], str, list[str]]:
    """Returns the addresses, the survivor and the lost nodes of the shard that shares the fewest nodes with the coordinator."""
    cluster.create_mailboxes(ADDRESSES)
    coordinator_hosts = list_hosts(cluster, "coordinator")
    shards = {address: cluster.call_api("GET", f"/mailboxes/{address}")["shard"] for address in ADDRESSES}
    shard = min(shards.values(), key=lambda candidate: len(list_hosts(cluster, f"shard-{candidate}") & coordinator_hosts))
    *lost_nodes, survivor = sorted(list_hosts(cluster, f"shard-{shard}"), key=lambda name: (name not in coordinator_hosts, name))
    print(f"shard {shard}: survivor {survivor}, lost nodes {lost_nodes}; coordinator on {sorted(coordinator_hosts)}")
    return [address for address in ADDRESSES if shards[address] == shard], survivor, lost_nodes


def reproduce_bug(options) -> str | None:
    with LocalCluster(options.base_port, ("--set", "storage.memory=128MiB"), storage_node_count=5, shard_count=SHARD_COUNT) as cluster:
        addresses, survivor, lost_nodes = choose_shard(cluster)
        address = addresses[0]
        cluster.set_filter('require "fileinto"; fileinto "Junk";')
        if cluster.open_smtp().send_email([address], build_email("invoice"))[0][0] != "ok":
            raise RuntimeError(f"the email to {address} was not accepted")
        undo_id = cluster.wait_for_undo(cluster.call_api("POST", "/undo/rewind", {"to": "filter:1"})["id"])["id"]
        if options.scenario == "replaced":
            replay_repair(cluster, undo_id, "discard;")
        time.sleep(1)
        if not options.control:
            cluster.kill_nodes(survivor)
        revision = replay_repair(cluster, undo_id, "keep;")["repair_revision"]
        time.sleep(1)
        replace_lost_nodes(cluster, survivor, lost_nodes)
        if cluster.call_api("GET", f"/mailboxes/{address}")["message_count"] != 1:
            raise RuntimeError(f"the forced recovery has lost the email to {address}")

        try:
            cluster.call_api("POST", "/undo/commit", {"repair_revision": revision})
        except AdminError as error:
            print("the commit was refused:", error)
            return None
        status = cluster.wait_for_undo(undo_id)
        if status["state"] == "committing":
            cluster.call_api("POST", "/undo/commit", {"repair_revision": revision, "skip": addresses})
            status = cluster.wait_for_undo(undo_id)
        if status["state"] == "committing":
            refusals = list_refused_steps(cluster)
            return f"the undo stays committing: {status['error']}; {refusals}" if refusals else None
        session = cluster.open_imap(address)
        folders = [folder for folder in ("INBOX", "Junk") if any(m.get("subject") == "invoice" and "$UndoNotice" not in m["flags"]
                                                                 for m in session.list_messages(folder))]
        print(f"undo {status['state']} with revision {revision}; the email is in {folders}")
        if status["state"] == "committed" and folders != ["INBOX"]:
            return f"revision {revision} keeps all mail, but after its commit the email to {address} is in {folders}"
    return None


if __name__ == "__main__":
    run_reproduction(__doc__, reproduce_bug, scenarios=("replaced", "unreplayed"))
