#!/usr/bin/env python3
"""SEARCH in an email that is one 50 MB header field ends a front-end with a 512 MiB heap (LIM-4).

Trigger: the Subject consists of encoded words in TIS-620, which decode to three times their size.
Expected: OK or NO, and the front-end keeps running. Got: it exits with OutOfMemoryError.
Control: the same bytes are the body.
"""

import sys

sys.dont_write_bytecode = True
from harness import Cluster, SetupError, run_check, wait_until

ADDRESS = "user@example.com"


def check(arguments):
    words = (b" =?tis-620?q?" + b"\xa1" * 900 + b"?=\r\n") * 55_000
    with Cluster(arguments.base_port, heap="512MiB", shard_count=1) as cluster:
        cluster.create_mailboxes([ADDRESS])
        content = b"Subject: a\r\n" + (b"\r\n" + words if arguments.control else words + b"\r\nbody\r\n")
        if not wait_until(lambda: cluster.send_email([ADDRESS], content).startswith("250"), 60):
            raise SetupError("the email was not accepted")
        session = cluster.open_imap(ADDRESS)
        session.require_ok("SELECT INBOX")
        status, _ = session.run_command("SEARCH TEXT needle")
        exited_nodes = wait_until(cluster.list_exited_nodes, 2)
        return bool(exited_nodes), f"SEARCH got {status[:60]}; exited nodes: {exited_nodes}"


run_check(check, 28200)
