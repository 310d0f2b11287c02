#!/usr/bin/env python3
"""A read-only token gets the source of a user's script from the undo that repaired it (reference/admin-api, "Tokens").

Trigger:  an operator repairs a user's rule with `undo run --user-filter`, whose script becomes the user's active one.
Expected: the token is refused that script's source, on every route.
Got:      `GET /mailboxes/ADDRESS/scripts/NAME` answers 403, but `GET /undo` has the whole source.
Control:  the operator stores the script with `sieve put`.
"""

import json
import sys

sys.dont_write_bytecode = True
from local_cluster import LocalCluster, run_reproduction
from tools_support import start_cluster

ADDRESS = "ann@example.com"
PRIVATE_TEXT = "oncology-clinic"
SOURCE = f'if address :contains "From" "{PRIVATE_TEXT}" {{ keep; }}\n'


def reproduce(options) -> str | None:
    with start_cluster(LocalCluster(options.base_port, storage_node_count=1, shard_count=1)) as cluster:
        cluster.create_mailboxes([ADDRESS])
        if options.control:
            cluster.call_api("PUT", f"/mailboxes/{ADDRESS}/scripts/rules", {"source": SOURCE, "activate": True})
        cluster.run_undo(to="1s", mailboxes=[ADDRESS], **({} if options.control else {"user_filter": SOURCE}))
        cluster.token = (cluster.directory / "read-only.token").read_text().strip()
        name = cluster.call_api("GET", f"/mailboxes/{ADDRESS}/scripts")["scripts"][0]["name"]
        status = cluster.send_request("storage1", "GET", f"/api/v1/mailboxes/{ADDRESS}/scripts/{name}")[0]
        paths = [path for path in ("/undo", "/undos", "/undo/report") if PRIVATE_TEXT in json.dumps(cluster.call_api("GET", path))]
        return f"the script {name} gets status {status}, but its source is in {paths}" if paths else None


run_reproduction(__doc__, reproduce)
