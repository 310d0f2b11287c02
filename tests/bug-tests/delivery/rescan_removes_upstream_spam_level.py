#!/usr/bin/env python3
"""A rescan with an unchanged rspamd hides an upstream X-Spam-Level from the filter. Needs root, Postfix and rspamd.

Trigger: the filter tests X-Spam-Level, which a gateway adds without X-Spam-Status; rspamd is not configured to add either.
In the control, the gateway also adds X-Spam-Status.
Expected (docs/design/scan-records.md: "An upstream scanner's X-Spam-* fields stay"; RUL-3): the email stays in Junk.
Got: it moves to INBOX.
"""

import email.utils
import sys

sys.dont_write_bytecode = True
from mail_cluster import Cluster, require_equal, run_script, wait_until
from mail_relay import Relay

FILTER = 'require "fileinto";\nif anyof (header :is "X-Spam" "Yes", header :contains "X-Spam-Level" "*****") { fileinto "Junk"; }\n'
MAILBOX = "ann@example.com"


def find_violation(options):
    status_field = "X-Spam-Status: No, score=8.1 required=10.0\r\n" if options.control else ""
    content = (
        f"X-Spam-Level: ********\r\n{status_field}Subject: Offer\r\nFrom: Shop <shop@example.org>\r\nTo: {MAILBOX}\r\n"
        f"Date: {email.utils.formatdate()}\r\nMessage-ID: <1@example.org>\r\nMIME-Version: 1.0\r\n"
        "Content-Type: text/plain\r\n\r\nPlease buy this.\r\n"
    ).encode()
    with Cluster(options.base_port, *Relay.get_cluster_options(options.base_port)) as cluster:
        cluster.create_mailboxes(MAILBOX)
        cluster.set_filter(FILTER)
        rewind_point = cluster.create_snapshot("start")
        with Relay(cluster) as relay:
            relay.send_email("shop@example.org", [MAILBOX], content, "ADDR=192.0.2.7 NAME=mx.example.org", "mx.example.org")
            counts = wait_until(lambda: cluster.count_messages_by_status(MAILBOX), 30, "the delivery")
            require_equal(counts, {"Junk": 1}, "messages before the undo")
            cluster.run_undo(rewind_point, "--rescan")
        counts = cluster.count_messages(MAILBOX)
        return None if counts == {"Junk": 1} else f"messages after the rescan: expected Junk 1, got {counts}"


if __name__ == "__main__":
    run_script(find_violation)
