#!/usr/bin/env python3
"""A rescan with an unchanged scanner moves a device's alert to Junk. Needs root, Postfix and rspamd.

Trigger: a device sends `MAIL FROM:<backup>`, without a domain. rspamd gives the email 1.3 points, and Postfix
then appends its own domain to the sender. The rescan posts that rewritten sender. The control sends a whole address.
Expected (FIL-7, docs/design/scan-records.md: "as the milter saw it"): the same score, or the email keeps its fields because its
first input cannot be rebuilt. It stays in INBOX.
Got: the score rises to 3.1, above the filter's limit of 3, and the email moves to Junk.
"""

import argparse
import email.utils
import sys

sys.dont_write_bytecode = True
from mail_cluster import Cluster, require_equal, run_script, wait_until
from mail_relay import Relay

FILTER = """require ["fileinto", "spamtestplus", "relational", "comparator-i;ascii-numeric"];
if spamtest :percent :value "ge" :comparator "i;ascii-numeric" "50" { fileinto "Junk"; }
"""
MAILBOX = "ann@example.com"


def find_violation(options: argparse.Namespace) -> str | None:
    sender = "backup@example.org" if options.control else "backup"
    content = (
        f"From: Backup <backup@example.org>\r\nTo: {MAILBOX}\r\nSubject: Report\r\nDate: {email.utils.formatdate()}\r\n"
        "MIME-Version: 1.0\r\nContent-Type: text/plain\r\n\r\nThe backup of last night has failed.\r\n"
    ).encode()
    with Cluster(options.base_port, *Relay.get_cluster_options(options.base_port)) as cluster:
        cluster.create_mailboxes(MAILBOX)
        cluster.set_filter(FILTER)
        rewind_point = cluster.create_snapshot("start")
        with Relay(cluster) as relay:
            relay.send_email(sender, [MAILBOX], content, "ADDR=192.0.2.7 NAME=mx.example.org", "mx.example.org")
            counts = wait_until(lambda: cluster.count_messages_by_status(MAILBOX), 30, "the delivery")
            require_equal(counts, {"INBOX": 1}, "messages before the undo")
            cluster.run_undo(rewind_point, "--rescan")
            print("\n".join(result[:700] for result in relay.list_scan_results()))
        counts = cluster.count_messages(MAILBOX)
        return None if counts == {"INBOX": 1} else f"messages after the rescan: expected INBOX 1, got {counts}"


if __name__ == "__main__":
    run_script(find_violation)
