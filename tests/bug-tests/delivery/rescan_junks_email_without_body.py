#!/usr/bin/env python3
"""A rescan moves a valid email that has only a header to Junk. Needs root, Postfix and rspamd.

Trigger: a monitoring program sends an alert whose text is its subject, with no body and so no blank line (RFC 5322 3.5).
The milter protocol ends the header for rspamd, which scores it below the threshold. The operator runs
`undo run --rescan`, with rspamd's configuration unchanged. The control sends the blank line.
Expected (FIL-7, docs/design/scan-records.md: "as the milter saw it"): the same score, and the email stays in INBOX.
Got: the rescan posts the header without its end, rspamd adds BROKEN_HEADERS (8 points), and the email moves to Junk.
"""

import email.utils
import sys

sys.dont_write_bytecode = True
from mail_cluster import Cluster, require_equal, run_script, wait_until
from mail_relay import Relay

FILTER = 'require "fileinto";\nif header :is "X-Spam" "Yes" { fileinto "Junk"; }\n'
MAILBOX = "ann@example.com"
HEADER = (
    f"From: Monitor <monitor@example.org>\r\nTo: {MAILBOX}\r\nSubject: The backup has failed\r\n"
    f"Date: {email.utils.formatdate()}\r\nMessage-ID: <1@example.org>\r\n"
).encode()


def find_violation(options):
    with Cluster(options.base_port, *Relay.get_cluster_options(options.base_port)) as cluster:
        cluster.create_mailboxes(MAILBOX)
        cluster.set_filter(FILTER)
        rewind_point = cluster.create_snapshot("start")
        with Relay(cluster) as relay:
            content = HEADER + (b"\r\n" if options.control else b"")
            relay.send_email("monitor@example.org", [MAILBOX], content, "ADDR=192.0.2.7 NAME=mx.example.org", "mx.example.org")
            counts = wait_until(lambda: cluster.count_messages_by_status(MAILBOX), 30, "the delivery")
            require_equal(counts, {"INBOX": 1}, "messages before the undo")
            cluster.run_undo(rewind_point, "--rescan")
            print("\n".join(result[:200] for result in relay.list_scan_results()))
        counts = cluster.count_messages(MAILBOX)
        return None if counts == {"INBOX": 1} else f"messages after the rescan: expected INBOX 1, got {counts}"


if __name__ == "__main__":
    run_script(find_violation)
