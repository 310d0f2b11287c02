#!/usr/bin/env python3
"""Admin requests go on after their clients have left, and keep others out (LIM-5).

Trigger: while an undo runs, a read-only token starts 520 long polls of 30 s, and closes their connections.
Expected: another read-only query gets 200 two seconds later. Got: 503, until the polls end.
Control: the requests do not wait.
"""

import socket
import sys
import time

sys.dont_write_bytecode = True
from harness import HOST, Cluster, SetupError, run_check

ADDRESS = "user@example.com"
SLOW_FILTER = 'require ["body", "regex"]; if body :raw :regex "a{500}b" { discard; }'


def check(arguments):
    with Cluster(arguments.base_port, shard_count=1) as cluster:
        cluster.create_mailboxes([ADDRESS])
        cluster.run_json("snapshot", "create", "start")
        cluster.send_email([ADDRESS], b"Subject: a\r\n\r\n" + (b"a" * 998 + b"\r\n") * 5000)
        status, body = cluster.call_admin("POST", "/api/v1/undo/run", {"to": "snapshot:start", "filter": SLOW_FILTER})
        if status != 200:
            raise SetupError(f"POST /undo/run returned {status}: {body[:300]!r}")
        token = (cluster.directory / "read-only.token").read_text().strip()
        path = f"/api/v1/undo?wait_ms={0 if arguments.control else 30_000}"
        connections = [socket.create_connection((HOST, cluster.nodes["storage1"]["admin_port"]), 30) for _ in range(520)]
        for connection in connections:
            connection.sendall(f"GET {path} HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer {token}\r\n\r\n".encode())
        time.sleep(1)
        for connection in connections:
            connection.close()
        time.sleep(2)
        status, _ = cluster.call_admin("GET", "/api/v1/undo", token_name="read-only")
        health_status, _ = cluster.call_admin("GET", "/healthz", token_name=None)
        return (status, health_status) != (200, 200), f"the query got {status}, and /healthz {health_status}"


run_check(check, 28200)
