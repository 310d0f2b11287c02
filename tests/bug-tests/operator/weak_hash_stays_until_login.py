#!/usr/bin/env python3
"""An imported unsalted MD5 hash stays the account's password hash until its first login (S9).

Trigger: the account is imported, from a passwd file or by POST /mailboxes (--api), and never logs in. With --control, it logs in once.
Expected: the storage node has an Argon2id hash within 15 s. No interface shows hashes, so the script searches its files.
Got: it has only the MD5 hash.
"""

import argparse
import contextlib
import hashlib
import subprocess
import sys
import time

sys.dont_write_bytecode = True
from local_cluster import LAUNCHER, PASSWORD, Cluster, SetupError, run_script, wait_until

ADDRESS = "ann@example.org"
REHASH_TIMEOUT_SECONDS = 15


def is_stored(cluster: Cluster, text: str) -> bool:
    for path in (cluster.cluster_directory / "data" / "storage1").rglob("*"):
        with contextlib.suppress(FileNotFoundError):
            if path.is_file() and text.encode() in path.read_bytes():
                return True
    return False


def check_hash(arguments: argparse.Namespace, is_upgraded: bool = False) -> str | None:
    launcher = subprocess.check_output([".ci/build-previous-release", "0.2.0"], text=True).strip() if is_upgraded else LAUNCHER
    with Cluster(arguments.base_port, launcher=launcher, storage_node_count=1, shard_count=1) as cluster:
        digest = hashlib.md5(PASSWORD.encode()).hexdigest()
        field = "{PLAIN-MD5}" + digest
        if not is_upgraded and arguments.api:
            status, body = cluster.send_request("POST", "/mailboxes", {"mailboxes": [{"address": ADDRESS, "password": field}]})
            if status != 200:
                raise SetupError(f"POST /mailboxes returned {status}: {body}")
        else:
            cluster.run_json("mailbox", "create", "--passwd-file", cluster.write_file("passwd", f"{ADDRESS}:{field}\n"))
        if is_upgraded:
            cluster.launcher = LAUNCHER
            cluster.upgrade_by_full_stop()
            wait_until(lambda: (cluster.run_json("cluster", "status").get("feature_level") or 0) >= 3, 90, "feature level 3")
            # A shard's level rises with a write from a front-end that knows the cluster's.
            for _ in range(3):
                time.sleep(1)
                cluster.deliver_emails(ADDRESS, b"Subject: news\r\n\r\nText\r\n")
        if arguments.control:
            cluster.open_session(ADDRESS).close()
        deadline = time.monotonic() + REHASH_TIMEOUT_SECONDS
        while time.monotonic() < deadline:
            if is_stored(cluster, "$argon2id$"):
                return None
            time.sleep(1)
        if not is_stored(cluster, digest):
            raise SetupError("the files of storage1 contain neither hash")
        return "storage1 has the unsalted MD5 hash and no Argon2id hash"


if __name__ == "__main__":
    run_script(check_hash, 27400, lambda parser: parser.add_argument("--api", action="store_true"))
