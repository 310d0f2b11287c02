#!/usr/bin/env python3
"""An email that needs too much memory to filter gets no reply, although nothing was stored (SMT-2, LIM-4).

Trigger: the nodes have 256 MiB of heap, the filter has a `body` test, and an email of 45 MB arrives.
Expected (docs/reference/resource-limits.md, docs/guide/filters.md): "An email that needs more gets 451".
Got: the connection closes without a reply, which means an unknown outcome, and the node logs an unexpected failure.
Control: the email has 10 MB.
"""

import argparse
import sys

sys.dont_write_bytecode = True
from harness import Cluster, run_check

ADDRESS = "user@example.com"
FILTER = 'require ["body", "fileinto"];\nif body :text :contains "wire transfer" { fileinto "Junk"; }\n'


def check(arguments: argparse.Namespace) -> tuple[bool, str]:
    line_count = (10 if arguments.control else 45) * 10**6 // 72
    with Cluster(arguments.base_port, heap="256MiB", shard_count=1) as cluster:
        cluster.create_mailboxes([ADDRESS])
        cluster.set_filter(FILTER)
        reply = cluster.send_email([ADDRESS], b"Subject: log\r\n\r\n" + (b"x" * 70 + b"\r\n") * line_count)
        return not reply.startswith(("250", "451")), f"the reply was {reply!r}; exited nodes: {cluster.list_exited_nodes()}"


run_check(check, 28600)
