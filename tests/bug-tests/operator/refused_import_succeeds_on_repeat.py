#!/usr/bin/env python3
"""An import request that was refused with 404 takes effect when it is repeated with the same Idempotency-Key.

Trigger: a message is posted to a missing folder, and a folder to a missing mailbox. Both are then created, and the
requests are repeated with their keys. With --control, they are not created.
Expected (ADM-1, docs/reference/admin-api.md): a refusal that depends on the cluster's state is remembered, so both get 404 again.
Got: both get 200 and apply.
"""

import argparse
import sys
import uuid

sys.dont_write_bytecode = True
from local_cluster import Cluster, create_email, run_script

ADDRESS = "ann@example.org"
LATER_ADDRESS = "bob@example.org"


def check_repeats(arguments: argparse.Namespace) -> str | None:
    with Cluster(arguments.base_port, storage_node_count=1) as cluster:
        cluster.create_mailboxes(ADDRESS)
        requests = [
            (f"/mailboxes/{ADDRESS}/messages?folder=Taxes&source_id=1", create_email("invoice"), str(uuid.uuid4())),
            (f"/mailboxes/{LATER_ADDRESS}/folders", {"name": "Taxes"}, str(uuid.uuid4())),
        ]
        first_statuses = [cluster.send_request("POST", *request)[0] for request in requests]
        if not arguments.control:
            cluster.open_session(ADDRESS).run_command("CREATE Taxes")
            cluster.create_mailboxes(LATER_ADDRESS)
        statuses = [cluster.send_request("POST", *request)[0] for request in requests]
        return None if statuses == first_statuses else f"the requests got {first_statuses}, and their repeats {statuses}"


run_script(check_repeats, 27200)
