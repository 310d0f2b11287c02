#!/usr/bin/env python3
"""Several admin API changes ignore the request body, so an unknown field does not stop them.

Trigger: DELETE /mailboxes/ADDRESS with {"dry_run": true}, and POST /undo/abort with {"id": "u1"} while u2 is open.
With --control, the unknown fields go to POST /purges and POST /undo/commit.
Expected: HTTP 400 and no change (ADM-2: an unknown field in a request body is an error).
Got: HTTP 200; the mailbox is deleted, and u2 is aborted.
"""

import sys

sys.dont_write_bytecode = True
from local_cluster import Cluster, run_script

ADDRESS = "ann@example.org"


def check_requests(arguments):
    with Cluster(arguments.base_port, storage_node_count=1) as cluster:
        cluster.create_mailboxes(ADDRESS)
        cluster.run_json("undo", "rewind", "--to", "1h")
        cluster.run_json("undo", "abort")
        cluster.run_json("undo", "rewind", "--to", "1h")
        requests = [("DELETE", f"/mailboxes/{ADDRESS}", {"dry_run": True}), ("POST", "/undo/abort", {"id": "u1"})]
        if arguments.control:
            requests = [
                ("POST", "/purges", {"folder": "Trash", "older_than": "0s", "preview": True}),
                ("POST", "/undo/commit", {"id": "u1"}),
            ]
        statuses = [cluster.send_request(*request)[0] for request in requests]
        deleted = cluster.run_json("mailbox", "show", ADDRESS)["deleted"]
        state = cluster.run_json("undo", "status", "--id", "u2")["state"]
        if statuses != [400, 400] or deleted or state != "rewound":
            return f"HTTP statuses {statuses}; mailbox deleted: {deleted}; state of u2: {state}"
        return None


run_script(check_requests, 27200)
