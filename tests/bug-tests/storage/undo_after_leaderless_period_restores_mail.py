#!/usr/bin/env python3
"""The mail that leaderless_shard_keeps_deleted_mail.py wants erased is still in the undo window (S8; UND-2, UND-11).

Trigger: the steps of that script. Afterwards the shard is recovered from the remaining node, and an undo cancels the expunge.
Expected: the email returns with its bytes, because time without a leader lengthens the window (docs/design/storage.md).
Control: the undo follows the expunge at once.
"""

import random
import sys
import time

sys.dont_write_bytecode = True
from harness import Cluster, build_email, generate_incompressible_body, run_script, wait_until

ADDRESS = "user@example.com"
LEADERLESS_SECONDS = 180


def check(arguments):
    with Cluster(arguments.base_port, "--retention", "1m") as cluster:
        cluster.create_mailboxes([ADDRESS])
        email = build_email("confidential", generate_incompressible_body(random.Random(1), 20_000))
        cluster.send_email([ADDRESS], email)
        cluster.run_command("snapshot", "create", "before")
        with cluster.open_session(ADDRESS) as session:
            session.execute_command("SELECT INBOX")
            session.expunge_uids("1:*")
        if not arguments.control:
            for name in ("storage2", "storage3"):
                cluster.kill_node(name)
            time.sleep(LEADERLESS_SECONDS)
            cluster.run_command("cluster", "force-recover", "--accept-data-loss")
            wait_until(lambda: cluster.get_status().get("serving"), 60, "the recovery")
        cluster.run_command("undo", "run", "--yes", "--to", "snapshot:before", "--cancel-client", "127.0.0.1", check=False)
        with cluster.open_session(ADDRESS) as session:
            messages = session.fetch_folder("INBOX")
        return None if any(email in message["content"] for message in messages) else "the undo has not restored the email"


run_script(check, 23600, __doc__)
