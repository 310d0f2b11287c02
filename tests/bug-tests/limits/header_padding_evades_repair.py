#!/usr/bin/env python3
"""A repair's header test does not see a field that follows 512 KiB of other fields (FIL-1).

Trigger: with no filter active, an email has 600 KB of fields before `X-Spam: Yes`. An undo then files that field into Junk.
Expected: Junk. Got: INBOX.
With --tested, the filter has filed the email into Junk, the padding follows the field, and the repair also tests the padding.
Control: no padding.
"""

import argparse
import sys

sys.dont_write_bytecode = True
from harness import Cluster, SetupError, run_check

ADDRESS = "user@example.com"


def check(arguments: argparse.Namespace) -> tuple[bool, str]:
    padding = b"" if arguments.control else (b"X-Padding: " + b"a" * 900 + b"\r\n") * 660
    with Cluster(arguments.base_port, shard_count=1) as cluster:
        cluster.create_mailboxes([ADDRESS])
        source = 'require "fileinto"; if header :is "X-Spam" "Yes" { fileinto "Junk"; }'
        header = padding + b"X-Spam: Yes\r\n"
        if arguments.tested:
            cluster.run_json("filter", "set", str(cluster.write_file("active.sieve", source)))
            source += ' if header :is "X-Padding" "b" { discard; }'
            header = b"X-Spam: Yes\r\n" + padding
        cluster.run_json("snapshot", "create", "start")
        if not (reply := cluster.send_email([ADDRESS], header + b"\r\nbody\r\n")).startswith("250"):
            raise SetupError(f"the delivery returned {reply}")
        script_path = cluster.write_file("repair.sieve", source)
        cluster.run_json("undo", "run", "--to", "snapshot:start", "--filter", str(script_path), "--yes")
        responses = cluster.open_imap(ADDRESS).require_ok("STATUS Junk (MESSAGES)")
        return b"MESSAGES 0" in b"".join(responses), f"after the undo, IMAP answered {responses}"


run_check(check, 28200, lambda parser: parser.add_argument("--tested", action="store_true"))
