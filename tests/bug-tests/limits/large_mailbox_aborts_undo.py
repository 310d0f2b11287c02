#!/usr/bin/env python3
"""A mailbox whose replay needs over a tenth of the heap cannot be undone, and aborts `undo run` for every mailbox.

Trigger: on 256 MiB of heap, a filter puts a wrong keyword on an email, and its user copies it to 262,144 messages.
Expected: the undo commits and repairs another mailbox, and `undo run` fails and names a mailbox that it has left out.
Got: it is aborted. Control: 16 messages.
"""

import sys

sys.dont_write_bytecode = True
from harness import Cluster, run_check

ADDRESS = "user@example.com"
OTHER_ADDRESS = "other@example.com"


def check(arguments):
    with Cluster(arguments.base_port, heap="256MiB", shard_count=1) as cluster:
        cluster.create_mailboxes([ADDRESS, OTHER_ADDRESS])
        cluster.run_json("snapshot", "create", "start")
        cluster.set_filter('require "imap4flags"; addflag "$Wrong";')
        cluster.send_email([ADDRESS, OTHER_ADDRESS], b"Subject: a\r\n\r\nbody\r\n")
        session = cluster.open_imap(ADDRESS, timeout=600)
        session.require_ok("SELECT INBOX")
        for _ in range(4 if arguments.control else 18):
            session.require_ok("COPY 1:* INBOX")
        repair_file = cluster.write_file("repair.sieve", "keep;")
        exit_status, stdout, stderr = cluster.run_cli(
            "undo", "run", "--to", "snapshot:start", "--filter", repair_file, "--override-later-filters", "--yes", timeout=600)
        print(stdout, stderr)
        status = cluster.run_json("undo", "status")
        is_reported = exit_status == 1 and ADDRESS in stdout
        expected_count = 1 if is_reported else 2
        is_wrong = status["state"] != "committed" or status["mailboxes_changed"] != expected_count
        return is_wrong, f"the undo is {status['state']} and changed {status['mailboxes_changed']} mailboxes; error: {status.get('error')}"


run_check(check, 28200)
