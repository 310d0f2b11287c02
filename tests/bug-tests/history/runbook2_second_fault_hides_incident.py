#!/usr/bin/env python3
"""Of two faults of the filter within an hour, `incident list` shows only one (runbook2-3).

Trigger: version 2 discards half of the mail, and version 3 corrects it. Version 4 has the fault again, and version 5 corrects it.
The second fault lasts longer. The control has only the first.
Expected: each change of a verdict's odds with a known cause is reported (docs/guide/incidents.md), so the listed commands repair all mail.
Got: the first incident disappears from the list, and its mail stays discarded after the listed commands.
"""

import shlex
import sys

sys.dont_write_bytecode = True
from local_cluster import LocalCluster, run_reproduction
from tools_support import start_cluster
from upgrade_traffic import ADDRESSES, FAULTY_FILTER, GOOD_FILTER, send_traffic
from vault_backup import run_checked


def list_incidents(cluster: LocalCluster) -> list[dict]:
    incidents = cluster.call_api("GET", "/incidents")["incidents"]
    print([incident["command"] for incident in incidents])
    return incidents


def reproduce(options) -> str | None:
    with start_cluster(LocalCluster(options.base_port, storage_node_count=1, shard_count=2)) as cluster:
        cluster.create_mailboxes(ADDRESSES)
        cluster.set_filter(GOOD_FILTER)
        send_traffic(cluster, 40)
        for duration_seconds in (15, 40):
            cluster.set_filter(GOOD_FILTER if options.control and duration_seconds == 40 else FAULTY_FILTER)
            send_traffic(cluster, duration_seconds)
            cluster.set_filter(GOOD_FILTER)
            send_traffic(cluster, 50)
            incidents = list_incidents(cluster)
        (repair_path := cluster.directory / "repaired.sieve").write_text(GOOD_FILTER)
        for incident in incidents:
            run_checked(cluster, *shlex.split(incident["command"].replace("repaired.sieve", str(repair_path)))[1:], "--yes")
        undo_id = cluster.call_api("POST", "/undo/run", {"to": "filter:2", "filter": GOOD_FILTER, "commit": False, "override_later_filters": True})["id"]
        if missing_count := cluster.wait_for_undo(undo_id)["changes"]:
            return f"{missing_count} emails stay discarded after the commands of all incidents: {[incident['command'] for incident in incidents]}"
        return None


run_reproduction(__doc__, reproduce)
