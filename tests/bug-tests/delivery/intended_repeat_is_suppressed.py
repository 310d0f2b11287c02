#!/usr/bin/env python3
"""A relayed email that is sent twice on purpose is stored once, although both transactions get a 250.

The server receives exactly what it would from a sender that had missed the first 250, for which one message is right.
The control's second email has another Received field, as an MTA would give it.
Expected (docs/reference/reliability.md, "Mail that is sent twice"): 1 message, and 2 in the control.
"""

import sys

sys.dont_write_bytecode = True
from mail_cluster import Cluster, build_email, run_script

MAILBOX = "ann@example.com"


def find_violation(options):
    content = build_email("report")
    with Cluster(options.base_port, shard_count=1) as cluster:
        cluster.create_mailboxes(MAILBOX)
        cluster.deliver_email(MAILBOX, content)
        cluster.deliver_email(MAILBOX, content.replace(b"id report", b"id second") if options.control else content)
        counts = cluster.count_messages(MAILBOX)
        return None if counts == {"INBOX": 2 if options.control else 1} else f"two transactions left {counts}"


if __name__ == "__main__":
    run_script(find_violation)
