#!/usr/bin/env python3
"""The incident of a faulty repair rewinds only to its commit, so the mail that this undo removed stays removed (runbook2-7).

Trigger: an undo's filter discards half of the mail. The commit removes such mail since its rewind point, and activates that filter.
The operator runs the command of `incident list`. The control rewinds to that undo's own point instead.
Expected: the command rewinds to before the fault (docs/guide/incidents.md), which for a repair is "the same point" (docs/guide/undo.md).
Got: it has `--to filter:2`, the activation, and exits with 0.
"""

import shlex
import sys

sys.dont_write_bytecode = True
from local_cluster import LocalCluster, run_reproduction
from tools_support import start_cluster
from upgrade_traffic import ADDRESSES, FAULTY_FILTER, GOOD_FILTER, send_traffic
from vault_backup import run_checked


def reproduce(options) -> str | None:
    with start_cluster(LocalCluster(options.base_port, storage_node_count=1, shard_count=2)) as cluster:
        cluster.create_mailboxes(ADDRESSES)
        point = f"filter:{cluster.set_filter(GOOD_FILTER)}"
        send_traffic(cluster, 40)
        cluster.run_undo(to=point, filter=FAULTY_FILTER)
        send_traffic(cluster, 40)
        if not (incidents := cluster.call_api("GET", "/incidents")["incidents"]):
            raise RuntimeError("the faulty filter was not reported")
        command = incidents[0]["command"].replace(incidents[0]["to"], point) if options.control else incidents[0]["command"]
        (repair_path := cluster.directory / "repaired.sieve").write_text(GOOD_FILTER)
        run_checked(cluster, *shlex.split(command.replace("repaired.sieve", str(repair_path)))[1:], "--yes")
        preview = cluster.run_undo(to=point, filter=GOOD_FILTER, commit=False, override_later_filters=True)
        return f"{preview['changes']} emails are in no folder after `{command}`" if preview["changes"] else None


run_reproduction(__doc__, reproduce)
