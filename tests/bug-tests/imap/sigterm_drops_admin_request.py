#!/usr/bin/env python3
"""SIGTERM on a storage node drops a running request of the admin API (wire-8).

Trigger: the node gets SIGTERM while it hashes the passwords of a POST /mailboxes. The control stops another storage node.
Expected: the request is answered, and all its mailboxes exist (docs/guide/scaling.md: "clients see no error").
Got: the connection closes without a response.
"""

import http.client
import json
import os
import select
import signal
import sys

sys.dont_write_bytecode = True
from harness import HOST, PASSWORD, Cluster, SetupError, run_script

MAILBOX_COUNT = 100


def check_behaviour(cluster: Cluster, control: bool) -> str | None:
    cluster.create_mailboxes("first@example.com")
    nodes = [node for node in cluster.nodes if node["role"] == "storage"]
    token = (cluster.cluster_directory / "admin.token").read_text().strip()
    mailboxes = [{"address": f"user{index}@example.com", "password": "{PLAIN}" + PASSWORD} for index in range(MAILBOX_COUNT)]
    connection = http.client.HTTPConnection(HOST, nodes[0]["admin_port"], timeout=60)
    connection.request("POST", "/api/v1/mailboxes", json.dumps({"mailboxes": mailboxes}), {"Authorization": f"Bearer {token}"})
    if select.select([connection.sock], [], [], 0.1)[0]:
        raise SetupError(f"the request completed before the signal: {connection.getresponse().read()!r}")
    os.kill(nodes[1 if control else 0]["pid"], signal.SIGTERM)
    try:
        response = json.load(connection.getresponse())
    except (OSError, http.client.HTTPException) as error:
        return f"POST /mailboxes failed with {error!r}"
    return None if response.get("created") == MAILBOX_COUNT else f"POST /mailboxes returned {response}"


run_script(check_behaviour, 25200)
