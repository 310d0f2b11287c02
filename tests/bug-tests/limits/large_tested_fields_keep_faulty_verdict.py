#!/usr/bin/env python3
"""A repair keeps a faulty verdict if the header fields that it tests exceed 512 KiB (W16).

Trigger: a faulty filter, which tests no field, files an email with 600 KB of Cc fields into Junk. The repair tests Cc, and keeps the email.
Expected: INBOX. Got: Junk.
Control: 9 KB of Cc fields.
"""

import argparse
import sys

sys.dont_write_bytecode = True
from harness import Cluster, SetupError, run_check

ADDRESS = "user@example.com"


def check_repair(arguments: argparse.Namespace) -> tuple[bool, str]:
    header = (b"Cc: " + b"a" * 900 + b"@example.org\r\n") * (10 if arguments.control else 660)
    with Cluster(arguments.base_port, shard_count=1) as cluster:
        cluster.create_mailboxes([ADDRESS])
        cluster.run_json("snapshot", "create", "start")
        cluster.run_json("filter", "set", str(cluster.write_file("faulty.sieve", 'require "fileinto"; fileinto "Junk";')))
        if not (reply := cluster.send_email([ADDRESS], header + b"\r\nbody\r\n")).startswith("250"):
            raise SetupError(f"the delivery returned {reply}")
        script_path = cluster.write_file("repair.sieve", 'require "fileinto"; if header :contains "Cc" "spam" { fileinto "Junk"; }')
        cluster.run_json("undo", "run", "--to", "snapshot:start", "--filter", str(script_path), "--yes")
        responses = cluster.open_imap(ADDRESS).require_ok("STATUS Junk (MESSAGES)")
        return b"MESSAGES 0" not in b"".join(responses), f"after the undo, IMAP answered {responses}"


run_check(check_repair, 28200)
