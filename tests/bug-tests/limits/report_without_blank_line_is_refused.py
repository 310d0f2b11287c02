#!/usr/bin/env python3
"""An email with one header field and no blank line before its text is refused permanently, as having too large a header.

Trigger: the filter tests a header field. A script sends `Subject: report` and, directly after it, 1.2 MB of CSV lines.
Expected (docs/reference/protocols.md limits the header's fields, and a line without a colon is "Not a field"): 250.
Got: 552.
Control: a blank line follows the field.
"""

import argparse
import sys

sys.dont_write_bytecode = True
from harness import Cluster, run_check

ADDRESS = "user@example.com"


def check(arguments: argparse.Namespace) -> tuple[bool, str]:
    content = b"Subject: report\r\n" + (b"\r\n" if arguments.control else b"") + b"1,2,3,4,5,6,7,8,9\r\n" * 65_000
    with Cluster(arguments.base_port, shard_count=1) as cluster:
        cluster.create_mailboxes([ADDRESS])
        cluster.set_filter('require "fileinto"; if header :is "X-Spam" "Yes" { fileinto "Junk"; }')
        reply = cluster.send_email([ADDRESS], content)
        return reply.startswith("5"), f"the delivery returned {reply}"


run_check(check, 28200)
