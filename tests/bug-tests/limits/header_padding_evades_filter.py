#!/usr/bin/env python3
"""A header test does not see a field that follows 512 KiB of other fields (FIL-1).

Trigger: the filter files `X-Spam: Yes` into Junk, and the sender puts 600 KB of fields before it.
Expected: Junk, or a refusal of the email. Got: INBOX.
Control: no padding.
"""

import sys

sys.dont_write_bytecode = True
from harness import Cluster, run_check

ADDRESS = "user@example.com"


def check(arguments):
    padding = b"" if arguments.control else (b"X-Padding: " + b"a" * 900 + b"\r\n") * 660
    with Cluster(arguments.base_port, shard_count=1) as cluster:
        cluster.create_mailboxes([ADDRESS])
        cluster.set_filter('require "fileinto"; if header :is "X-Spam" "Yes" { fileinto "Junk"; }')
        reply = cluster.send_email([ADDRESS], padding + b"X-Spam: Yes\r\n\r\nbody\r\n")
        responses = cluster.open_imap(ADDRESS).require_ok("STATUS INBOX (MESSAGES)")
        return b"MESSAGES 1" in b"".join(responses), f"SMTP answered {reply[:3]}, and IMAP {responses}"


run_check(check, 28200)
