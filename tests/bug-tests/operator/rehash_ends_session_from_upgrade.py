#!/usr/bin/env python3
"""The rehash of a weak password hash ends a session that logged in during an upgrade from release 0.1.0.

Trigger: the session logs in on the upgraded front-end and sends nothing. After the upgrade, a second login replaces the hash.
The control has no second login.
Expected: the session goes on, because the password is the same. Got: BYE, "The password has changed".
"""

import argparse
import base64
import hashlib
import sys
import time

sys.dont_write_bytecode = True
from local_cluster import LAUNCHER, PASSWORD, Cluster, build_previous_release, run_script, wait_until

ADDRESS = "ann@example.org"


def check_session(arguments: argparse.Namespace) -> str | None:
    with Cluster(arguments.base_port, launcher=build_previous_release(), storage_node_count=1, shard_count=1) as cluster:
        digest = hashlib.sha256(PASSWORD.encode() + b"salt").digest()
        line = f"{ADDRESS}:{{SSHA256}}{base64.b64encode(digest + b'salt').decode()}\n"
        cluster.run_json("mailbox", "create", "--passwd-file", cluster.write_file("passwd", line))
        cluster.launcher = LAUNCHER
        cluster.run_json("cluster", "restart", "frontend1")
        session = cluster.open_session(ADDRESS)
        cluster.run_json("cluster", "restart", "storage1")
        wait_until(lambda: (cluster.run_json("cluster", "status").get("feature_level") or 0) >= 3, 90, "feature level 3")
        # A shard's level rises with a write from a front-end that knows the cluster's. The rehash runs in the background.
        for _ in range(0 if arguments.control else 8):
            cluster.deliver_emails(ADDRESS, b"Subject: news\r\n\r\nText\r\n")
            cluster.open_session(ADDRESS).close()
            time.sleep(1)
        session.socket.sendall(b"a NOOP\r\n")
        response = session.reader.readline()
        return None if response.startswith(b"a OK") else f"NOOP got {response}"


run_script(check_session, 27400)
