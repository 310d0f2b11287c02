#!/usr/bin/env python3
"""A mailbox that outgrows the memory limit between the replay and the commit makes the undo wait for an operator (H4).

Trigger: on 256 MiB of heap, a filter puts a wrong keyword on an email. After the replay, its user copies it to 1,048,576 messages.
Expected: the undo commits.
Got: it stays `committing` with an error, and cannot be aborted. Control: 16 messages.
"""

import argparse
import sys

sys.dont_write_bytecode = True
from harness import Cluster, SetupError, run_check

ADDRESS = "user@example.com"


def check_commit(arguments: argparse.Namespace) -> tuple[bool, str]:
    with Cluster(arguments.base_port, heap="256MiB", shard_count=1) as cluster:
        cluster.create_mailboxes([ADDRESS])
        cluster.run_json("snapshot", "create", "start")
        cluster.set_filter('require "imap4flags"; addflag "$Wrong";')
        cluster.send_email([ADDRESS], b"Subject: a\r\n\r\nbody\r\n")
        cluster.run_json("undo", "rewind", "--to", "snapshot:start")
        cluster.run_json("undo", "repair", "--filter", cluster.write_file("repair.sieve", "keep;"), "--override-later-filters")
        cluster.run_json("undo", "replay")
        session = cluster.open_imap(ADDRESS, timeout=600)
        session.require_ok("SELECT INBOX")
        for _ in range(4 if arguments.control else 20):
            while (reply := session.run_command("COPY 1:* INBOX")[0]).startswith("NO [INUSE]"):
                pass
            if not reply.startswith("OK"):
                raise SetupError(f"COPY returned {reply}")
        print(cluster.run_cli("undo", "commit", timeout=600))
        status = cluster.run_json("undo", "status")
        return status["state"] != "committed", f"the undo is {status['state']}; error: {status.get('error')}"


run_check(check_commit, 28200)
