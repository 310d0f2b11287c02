#!/usr/bin/env python3
"""`operation list` shows a purge as cancelled, although the undo restored none of its messages.

Trigger: on 256 MiB of heap, a purge of every INBOX removes 131,072 messages from the only mailbox. `undo run` cancels it, skips
that mailbox as too large, and commits. The control's purge names the mailbox.
Expected (openapi.yaml: "the undos whose cancellation is in force"): `cancelled_by` is empty.
Got: it names the undo, and the console's timeline prints that.
"""

import sys

sys.dont_write_bytecode = True
from harness import Cluster, SetupError, run_check, wait_until

ADDRESS = "user@example.com"


def get_operation(cluster):
    return cluster.run_json("operation", "list")["operations"][0]


def check(arguments):
    with Cluster(arguments.base_port, heap="256MiB", shard_count=1) as cluster:
        cluster.create_mailboxes([ADDRESS])
        cluster.send_email([ADDRESS], b"Subject: a\r\n\r\nbody\r\n")
        session = cluster.open_imap(ADDRESS, timeout=600)
        session.require_ok("SELECT INBOX")
        for _ in range(17):
            session.require_ok("COPY 1:* INBOX")
        cluster.run_json("snapshot", "create", "start")
        scope = {"mailbox": ADDRESS} if arguments.control else {}
        cluster.call_admin("POST", "/api/v1/purges", {"folder": "INBOX", "older_than": "0s", **scope})
        wait_until(lambda: not get_operation(cluster)["running"], 120)
        cluster.run_cli("undo", "run", "--to", "snapshot:start", "--cancel-operation", "op1", "--yes")
        status = cluster.run_json("undo", "status")
        if not status["oversized_mailboxes"] or status["mailboxes_changed"]:
            raise SetupError(f"the undo did not skip the mailbox: {status}")
        undo_ids = get_operation(cluster)["cancelled_by"]
        return bool(undo_ids), f"no message has returned, and cancelled_by is {undo_ids}"


run_check(check, 28200)
