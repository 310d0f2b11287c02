#!/usr/bin/env python3
"""An email without Received and Message-ID is stored twice if its sender misses the 250 and retries.

The server receives exactly what it would from a script that sends one alert twice, for which two messages are right.
The sender here discards the first reply. The control's email has a Message-ID.
Expected (docs/reference/reliability.md, "Mail that is sent twice"): 2 messages, and 1 in the control.
"""

import sys

sys.dont_write_bytecode = True
from mail_cluster import Cluster, run_script

MAILBOX = "ann@example.com"


def find_violation(options):
    content = (b"Message-ID: <1@example.org>\r\n" if options.control else b"") + b"Subject: alert\r\n\r\ntext\r\n"
    with Cluster(options.base_port, shard_count=1) as cluster:
        cluster.create_mailboxes(MAILBOX)
        for _ in range(2):
            cluster.deliver_email(MAILBOX, content)
        counts = cluster.count_messages(MAILBOX)
        return None if counts == {"INBOX": 1 if options.control else 2} else f"an email and its retry left {counts}"


if __name__ == "__main__":
    run_script(find_violation)
