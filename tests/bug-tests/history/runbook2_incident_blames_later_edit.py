#!/usr/bin/env python3
"""An incident blames a later edit of the faulty filter, so its command leaves the first misfiled mail discarded (runbook2-4).

Trigger: version 2 discards half of the mail from late in one of the detector's time buckets. Early in the next bucket, version 3 only adds a comment.
Buckets have 10 s here, and up to 15 minutes once an incident is 4 hours old. The control sets no version 3.
Expected: the command of `incident list` rewinds to before the fault (docs/guide/incidents.md).
Got: it has `--to filter:3`, and the mail that version 2 has discarded stays discarded.
"""

import shlex
import sys
import time

sys.dont_write_bytecode = True
from local_cluster import LocalCluster, run_reproduction
from tools_support import start_cluster
from upgrade_traffic import ADDRESSES, FAULTY_FILTER, GOOD_FILTER, send_traffic
from vault_backup import run_checked

BUCKET_SECONDS = 10


def reproduce(options) -> str | None:
    with start_cluster(LocalCluster(options.base_port, storage_node_count=1, shard_count=2)) as cluster:
        cluster.create_mailboxes(ADDRESSES)
        cluster.set_filter(GOOD_FILTER)
        send_traffic(cluster, 40)
        send_traffic(cluster, (8 - time.time()) % BUCKET_SECONDS)
        version = cluster.set_filter(FAULTY_FILTER)
        send_traffic(cluster, (0.2 - time.time()) % BUCKET_SECONDS)
        if not options.control:
            cluster.set_filter("# An unrelated edit.\n" + FAULTY_FILTER)
        send_traffic(cluster, 40)
        if not (commands := [incident["command"] for incident in cluster.call_api("GET", "/incidents")["incidents"]]):
            raise RuntimeError("the faulty filter was not reported")
        (repair_path := cluster.directory / "repaired.sieve").write_text(GOOD_FILTER)
        for command in commands:
            run_checked(cluster, *shlex.split(command.replace("repaired.sieve", str(repair_path)))[1:], "--yes")
        preview = cluster.run_undo(to=f"filter:{version}", filter=GOOD_FILTER, commit=False, override_later_filters=True)
        return f"{preview['changes']} emails stay discarded after {commands}" if preview["changes"] else None


run_reproduction(__doc__, reproduce)
