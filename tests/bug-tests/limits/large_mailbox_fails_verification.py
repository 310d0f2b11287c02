#!/usr/bin/env python3
"""`undo verify` reaches its memory limit in a mailbox whose undo has succeeded (verify-memory).

Trigger: on 256 MiB of heap, an undo repairs one email. Within its window, the user has copied an unaffected email to 524,288 messages.
Expected: the verification passes. Got: it cannot replay the mailbox. Control: 16 messages.
"""

import sys

sys.dont_write_bytecode = True
from harness import Cluster, SetupError, run_check

ADDRESS = "user@example.com"


def check(arguments):
    with Cluster(arguments.base_port, heap="256MiB", shard_count=1, options=("--storage-nodes", 1)) as cluster:
        cluster.create_mailboxes([ADDRESS])
        version = cluster.set_filter('require "fileinto"; fileinto "Junk";')
        session = cluster.open_imap(ADDRESS, timeout=600)
        session.append_email("Archive", b"Subject: unaffected\r\n\r\nbody\r\n")
        session.require_ok("SELECT Archive")
        for _ in range(4 if arguments.control else 19):
            session.require_ok("COPY 1:* Archive")
        cluster.send_email([ADDRESS], b"Subject: misfiled\r\n\r\nbody\r\n")
        repair_file = cluster.write_file("repair.sieve", "keep;")
        cluster.run_json("undo", "run", "--to", f"filter:{version}", "--filter", repair_file, "--yes", timeout=600)
        exit_status, stdout, stderr = cluster.run_cli("undo", "verify", timeout=600)
        output = (stderr if exit_status else stdout).strip().splitlines()[-1]
        if exit_status != 0 and "heap" not in output:
            raise SetupError(f"`undo verify` failed for another reason: {output}")
        return exit_status != 0, output


run_check(check, 28200)
