#!/usr/bin/env python3
"""An incident of a symbol's weight has the wrong end if the weight takes a third value (runbook2-5).

Trigger: in the scenario `raised`, the weight of INVOICE goes from 0.7 to 7, to 14 and back to 0.7; the control omits 14.
In `partial`, it goes from 0.7 to 14 and then to 7; the control stays at 14.
Expected: `end` appears once the signal is back at its earlier value, and not before (docs/guide/incidents.md).
Got: in `raised`, the first incident never ends. In `partial`, the only incident ends while the weight is ten times its earlier value.
"""

import sys

sys.dont_write_bytecode = True
from local_cluster import LocalCluster, run_reproduction
from tools_support import start_cluster
from upgrade_traffic import ADDRESSES, list_open_incidents, send_traffic


def reproduce(options) -> str | None:
    weights = {"raised": (0.7, 7, 7 if options.control else 14, 0.7), "partial": (0.7, 14, 14 if options.control else 7)}[options.scenario]
    with start_cluster(LocalCluster(options.base_port, storage_node_count=1, shard_count=2)) as cluster:
        cluster.create_mailboxes(ADDRESSES)
        for weight in weights:
            send_traffic(cluster, 30, f"X-Spamd-Result: default: False [{weight:.2f} / 15.00];\r\n\tINVOICE({weight:.2f})[]\r\n")
        if not (incidents := [(incident["cause"], incident["end"]) for incident in cluster.call_api("GET", "/incidents")["incidents"]]):
            raise RuntimeError("no change of the weight was reported")
        if bool(list_open_incidents(cluster)) == (weights[-1] != weights[0]):
            return None
        return f"after the weights {weights}, the incidents and their ends are {incidents}"


run_reproduction(__doc__, reproduce, ("raised", "partial"))
