#!/usr/bin/env python3
"""Deleted mail is erased once its shard has a leader again (S8).

Trigger: with --retention 1m, a user expunges an email, and two of the three storage nodes are then killed. They return after 2 minutes.
Expected: the body leaves the third node's data files within 2.5 minutes of their return (STO-5). Until then it must stay:
undo_after_leaderless_period_restores_mail.py needs it.
Control: no node is killed.
"""

import random
import sys
import time

sys.dont_write_bytecode = True
from harness import Cluster, build_email, find_bytes, generate_incompressible_body, run_script, wait_until

ADDRESS = "user@example.com"
ERASURE_TIMEOUT = 180
OUTAGE_SECONDS = 120
STOPPED_NODES = ("storage2", "storage3")


def check(arguments):
    with Cluster(arguments.base_port, "--retention", "1m") as cluster:
        cluster.create_mailboxes([ADDRESS])
        email = build_email("confidential", generate_incompressible_body(random.Random(1), 20_000))
        cluster.send_email([ADDRESS], email)
        directory = cluster.get_data_directory("storage1") / "shards"
        needle = email[1000:1040]
        wait_until(lambda: find_bytes(directory, "*.segment", needle), 20, "the body")
        with cluster.open_session(ADDRESS) as session:
            session.execute_command("SELECT INBOX")
            session.expunge_uids("1:*")
        if not arguments.control:
            for name in STOPPED_NODES:
                cluster.kill_node(name)
            time.sleep(OUTAGE_SECONDS)
            for name in STOPPED_NODES:
                cluster.start_node(name)
            cluster.wait_until_healthy()
        deadline = time.monotonic() + ERASURE_TIMEOUT
        while find_bytes(directory, "*.segment", needle):
            if time.monotonic() > deadline:
                return f"storage1 holds the body {ERASURE_TIMEOUT} s after its expunge and the outage"
            time.sleep(5)
        return None


run_script(check, 23600, __doc__)
