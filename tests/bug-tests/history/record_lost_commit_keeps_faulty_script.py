#!/usr/bin/env python3
"""A `--user-filter` commit that a forced recovery has lost is repeated without its script, so the faulty one discards mail again (USR-8).

Trigger:  a user's script discards mail. One replica is stopped while `undo run --user-filter` commits. The other two lose the shard, and
          `cluster force-recover` continues from the stopped one. The coordinator, which has the undo, repeats the lost commit.
Expected: the repeated commit activates `repaired-u1`, and new mail reaches INBOX.
Got:      it returns the earlier email, but the faulty script stays active and discards new mail. The undo is `committed` without an error.
Control:  the replica is stopped after the commit.
"""

import sys
import time

sys.dont_write_bytecode = True
from local_cluster import build_email, run_reproduction, wait_until
from record_support import (LoggedCluster, deliver_email, force_recovery, get_data_directory, get_status, list_subjects, log_progress, poll_until,
                            wait_until_listening)


def reproduce(options) -> str | None:
    with LoggedCluster(options.base_port, storage_node_count=5, shard_count=5, heap="256m") as cluster:
        def list_hosts(group: str) -> set[str]:
            return {name for name in cluster.storage_nodes if (get_data_directory(cluster, name) / "raft/groups" / group).exists()}

        addresses = [f"user{index}@example.org" for index in range(40)]
        cluster.create_mailboxes(addresses)
        coordinator_hosts = list_hosts("coordinator")
        for address in addresses:
            shard = cluster.call_api("GET", f"/mailboxes/{address}")["shard"]
            if len(hosts := list_hosts(f"shard-{shard}")) == 3 and len(hosts & coordinator_hosts) == 1:
                break
        else:
            raise RuntimeError("no shard shares exactly one node with the coordinator")
        survivor, *lost_nodes = sorted(hosts, key=lambda name: name in coordinator_hosts)
        log_progress(f"coordinator on {sorted(coordinator_hosts)}; shard {shard} survives on {survivor}, and is lost on {lost_nodes}")
        cluster.call_api("POST", "/snapshots", {"name": "before"})
        cluster.call_api("PUT", f"/mailboxes/{address}/scripts/faulty", {"source": "discard;", "activate": True})
        deliver_email(cluster, [address], build_email("early"))

        def stop_survivor() -> None:
            time.sleep(2)
            cluster.kill_nodes(survivor)

        if not options.control:
            stop_survivor()
        status = cluster.run_undo(to="snapshot:before", mailboxes=[address], user_filter="keep;")
        log_progress(f"{status['state']}: {cluster.call_api('GET', f'/mailboxes/{address}/scripts')['scripts']}")
        if options.control:
            stop_survivor()
        cluster.kill_nodes(*lost_nodes)
        cluster.start_node(survivor)
        wait_until_listening(cluster, survivor)
        wait_until(lambda: get_status(cluster)["coordinator_leader"], 60, "a coordinator")
        force_recovery(cluster, "--group", str(shard), "--accept-single-copy")
        deliver_email(cluster, [address], build_email("probe"))
        if not poll_until(lambda: "early" in list_subjects(cluster, address), 60):
            raise RuntimeError("the commit was not repeated")
        time.sleep(3)
        log_progress(deliver_email(cluster, [address], build_email("late"))[0])
        status = cluster.call_api("GET", f"/undo?id={status['id']}")
        scripts = cluster.call_api("GET", f"/mailboxes/{address}/scripts")["scripts"]
        if "late" in (subjects := list_subjects(cluster, address)):
            return None
        return f"the undo is {status['state']} with error {status['error']}, but the scripts are {scripts}, and INBOX has only {subjects}"


run_reproduction(__doc__, reproduce)
