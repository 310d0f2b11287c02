#!/usr/bin/env python3
"""`envelope` and `address` drop the quotes of a local part that needs them for its dots or brackets.

Trigger: the sender is `"a..b"@example.org`, which is no dot-atom (RFC 5322 3.2.3), and the filter names that address.
The control uses `"a b"@example.org`.
Expected (FIL-1, docs/guide/filters.md: "A local part has quotes only in :all, and only if it needs them"): both tests hold, as
in Dovecot for `address`, and as in release 0.2.0 for `envelope`.
Got: the tests see `a..b@example.org`, and neither holds.
"""

import argparse
import sys

sys.dont_write_bytecode = True
from mail_cluster import Cluster, run_script

MAILBOX = "ann@example.com"


def find_violation(options: argparse.Namespace) -> str | None:
    sender = '"a b"@example.org' if options.control else '"a..b"@example.org'
    key = sender.replace('"', '\\"')
    tests = "".join(f'if {name} :is "from" "{key}" {{ addflag "{name}"; }}\n' for name in ("envelope", "address"))
    with Cluster(options.base_port) as cluster:
        cluster.create_mailboxes(MAILBOX)
        cluster.set_filter('require ["envelope", "imap4flags"];\n' + tests)
        cluster.deliver_email(MAILBOX, f"From: {sender}\r\nSubject: hello\r\n\r\ntext\r\n".encode(), sender)
        keywords = sorted(cluster.fetch_messages(MAILBOX)[0][1])
        return None if keywords == ["address", "envelope"] else f"tests that held: expected both, got {keywords}"


if __name__ == "__main__":
    run_script(find_violation)
