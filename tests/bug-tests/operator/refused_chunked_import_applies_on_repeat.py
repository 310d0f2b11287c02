#!/usr/bin/env python3
"""A chunked import that was refused for a missing mailbox applies when it is repeated with its Idempotency-Key (admin-8).

Trigger: POST /mailboxes/{address}/messages with an email of 5 MB gets 404. The mailbox is created, and the request is repeated.
With --control, the email is small, so it is not uploaded in chunks.
Expected: the repeat gets 404 and changes nothing (ADM-1).
Got: it succeeds and stores the email.
"""

import argparse
import sys

sys.dont_write_bytecode = True
from local_cluster import Cluster, SetupError, create_email, run_script

ADDRESS = "ann@example.org"


def check_repeat(arguments: argparse.Namespace) -> str | None:
    with Cluster(arguments.base_port, storage_node_count=1, shard_count=1) as cluster:
        email = create_email("imported", ("x" * 998 + "\r\n") * (1 if arguments.control else 5000))
        request = ("POST", f"/mailboxes/{ADDRESS}/messages?folder=INBOX&source_id=1", email, "key-1")
        if (response := cluster.send_request(*request))[0] != 404:
            raise SetupError(f"expected 404 for the missing mailbox, got {response}")
        cluster.create_mailboxes(ADDRESS)
        status, _ = cluster.send_request(*request)
        subjects = cluster.list_subjects(ADDRESS)
        return None if status == 404 and not subjects else f"the repeat got {status}, and the mailbox holds {subjects}"


run_script(check_repeat, 27200)
