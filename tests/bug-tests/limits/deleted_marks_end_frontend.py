#!/usr/bin/env python3
"""One user's STORE commands on an empty folder end a front-end with OutOfMemoryError (LIM-4).

Trigger: up to 490 sessions of one mailbox (the limit is 500) each send one `UID STORE +FLAGS.SILENT (\\Deleted)` that
names 65,536 UIDs, 65,536 apart. None of them exists. Each session keeps them after the OK, in 2.4 MB of heap that no
reservation covers.
Expected: the front-end, which has 1 GiB of heap, keeps running.
Got: it exits with OutOfMemoryError.
Control: the command adds \\Flagged.
"""

import argparse
import sys
import time
from concurrent.futures import ThreadPoolExecutor

sys.dont_write_bytecode = True
from harness import Cluster, ImapClient, SetupError, run_check

ADDRESS = "user@example.com"
SESSION_COUNT = 490


def check(arguments: argparse.Namespace) -> tuple[bool, str]:
    flag = "\\Flagged" if arguments.control else "\\Deleted"
    command = f"UID STORE {','.join(str(index * 65536 + 1) for index in range(65536))} +FLAGS.SILENT ({flag})"
    with Cluster(arguments.base_port, shard_count=1) as cluster:
        cluster.create_mailboxes([ADDRESS])

        def store_flag(_: int) -> ImapClient | None:
            try:
                session = cluster.open_imap(ADDRESS)
                session.require_ok("SELECT INBOX")
                session.require_ok(command)
                return session
            except (OSError, SetupError):
                return None

        with ThreadPoolExecutor(8) as executor:
            sessions = [session for session in executor.map(store_flag, range(SESSION_COUNT)) if session is not None]
        time.sleep(2)
        exited_nodes = cluster.list_exited_nodes()
        return bool(exited_nodes), f"{len(sessions)} commands got OK; exited nodes: {exited_nodes}"


run_check(check, 28600)
