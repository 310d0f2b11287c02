#!/usr/bin/env python3
"""A recovered shard never gets a snapshot that another shard kept pending, and drops a lost commit that names it (fence-1; P7, LESS-10).

Trigger:  seven storage nodes. A filter discards an email. One replica of the email's shard is killed, and so are two of another shard.
          The operator creates a snapshot, and commits a repair of the mailbox with `--until` that snapshot. The two replicas are then lost,
          and `cluster force-recover` restarts the email's shard from the third. The other shard's nodes return.
Expected: the shard gets the snapshot again and repeats the commit, which restores the email. A later undo can rewind to the snapshot.
Got:      the email stays discarded while the undo is `committed`, and the shard refuses every undo from the snapshot.
Control:  the other shard's nodes keep running.
"""

import itertools
import shutil
import sys
import time

sys.dont_write_bytecode = True
from commit_after_forced_recovery import list_hosts
from election_catch_up_awaits_paused_nested_commit import has_invoice
from local_cluster import AdminError, build_email, run_reproduction, wait_until
from quorum_support import deliver_with_retries, get_shard, get_status, log_progress, poll_until, wait_until_listening
from record_support import LoggedCluster

NODE_COUNT = 7
ADDRESSES = [f"user{index}@example.com" for index in range(40)]


def choose_nodes(cluster: LoggedCluster) -> tuple[str, str, list[str], list[str]]:
    """Returns an address, the survivor and the lost nodes of its shard, and two hosts of another shard."""
    coordinator_hosts = list_hosts(cluster, "coordinator")
    hosts_by_shard = {shard: list_hosts(cluster, f"shard-{shard}") for shard in range(NODE_COUNT)}
    for address in ADDRESSES:
        hosts = hosts_by_shard[get_shard(cluster, address)]
        for survivor, other_hosts in itertools.product(sorted(hosts), hosts_by_shard.values()):
            lost_nodes = hosts - {survivor}
            other_nodes = set(sorted(other_hosts - hosts, key=lambda name: (name in coordinator_hosts, name))[:2])
            keeps_coordinator = len((hosts | other_nodes) & coordinator_hosts) < 2
            loses_one_shard = sum(lost_nodes <= candidate for candidate in hosts_by_shard.values()) == 1
            if len(other_nodes) == 2 and keeps_coordinator and loses_one_shard:
                return address, survivor, sorted(lost_nodes), sorted(other_nodes)
    raise RuntimeError(f"no suitable shard in {hosts_by_shard} with the coordinator on {coordinator_hosts}")


def reproduce_bug(options) -> str | None:
    with LoggedCluster(options.base_port, ("--set", "storage.memory=128MiB"), storage_node_count=NODE_COUNT, shard_count=NODE_COUNT) as cluster:
        cluster.create_mailboxes(ADDRESSES)
        address, survivor, lost_nodes, other_nodes = choose_nodes(cluster)
        log_progress(f"{address}: survivor {survivor}, other nodes {other_nodes}, lost nodes {lost_nodes}")
        shard = get_shard(cluster, address)
        point = f"filter:{cluster.set_filter('discard;')}"
        deliver_with_retries(cluster, address, build_email("invoice"))
        cluster.set_filter("keep;")
        time.sleep(2)
        stopped_nodes = [] if options.control else other_nodes
        cluster.kill_nodes(survivor, *stopped_nodes)
        time.sleep(5)
        cluster.send_request("storage1", "POST", "/api/v1/snapshots", {"name": "nightly"}, timeout_seconds=5)
        log_progress(f"snapshots: {cluster.call_api('GET', '/snapshots')}")
        undo = cluster.run_undo(to=point, until="snapshot:nightly", mailboxes=[address], filter="keep;")
        if undo["state"] != "committed" or not has_invoice(cluster, address):
            raise RuntimeError(f"the undo has not restored the email: {undo}")

        cluster.kill_nodes(*lost_nodes)
        cluster.start_node(survivor)
        wait_until_listening(cluster, survivor)
        time.sleep(4)
        plan = cluster.call_api("POST", "/cluster/force-recover", {"accept_data_loss": True, "groups": [str(shard)]})
        log_progress(f"recovered: {({group['group']: group['survivor'] for group in plan['groups']})}")
        for name in lost_nodes:
            shutil.rmtree(cluster.directory / "data" / name)
            cluster.start_node(name)
        time.sleep(5)
        for name in stopped_nodes:
            cluster.start_node(name)
        wait_until_listening(cluster, *cluster.storage_nodes)
        cluster.wait_until_healthy(90)
        wait_until(lambda: all(snapshot["complete"] for snapshot in cluster.call_api("GET", "/snapshots")["snapshots"]), 60, "the snapshot")
        log_progress("the cluster is healthy, and the snapshot is complete")

        violations = []
        if not poll_until(lambda: has_invoice(cluster, address), 30, 2):
            status = cluster.call_api("GET", f"/undo?id={undo['id']}")
            violations.append(f"the email is discarded again; {undo['id']} is {status['state']} with the error {status['error']!r} and the omission"
                              f" {status['omission']!r}; the cluster has the warnings {get_status(cluster).get('warnings')}")
        try:
            status = cluster.wait_for_undo(cluster.call_api("POST", "/undo/rewind", {"to": "snapshot:nightly", "mailboxes": [address]})["id"])
            if status["error"]:
                violations.append(f"a rewind to the snapshot is {status['state']}: {status['error']}")
        except AdminError as error:
            violations.append(f"a rewind to the snapshot is refused: {error}")
        return "; ".join(violations) or None


if __name__ == "__main__":
    run_reproduction(__doc__, reproduce_bug)
