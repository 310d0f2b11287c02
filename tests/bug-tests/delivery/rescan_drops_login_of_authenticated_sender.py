#!/usr/bin/env python3
"""A rescan moves the mail of the site's own authenticated users to Junk. Needs root, Postfix and rspamd.

Trigger: Postfix and rspamd are set up as docs/design/scan-records.md says. A user logs in from a home address and writes to a
colleague; rspamd scores it 0. The operator runs `undo run --rescan`, with rspamd's configuration unchanged.
The control sets Postfix's `smtpd_sasl_authenticated_header`, which is off by default and which the manual omits.
Expected (FIL-5, FIL-7): the scanner gets the original client's data, or the delivery keeps its fields; it stays in INBOX.
Got: `with ESMTPA` is ignored, the email is scanned as that of an anonymous client, scores 12.5 and moves to Junk.
"""

import email.utils
import sys

sys.dont_write_bytecode = True
from mail_cluster import Cluster, require_equal, run_script, wait_until
from mail_relay import Relay

FILTER = 'require "fileinto";\nif header :is "X-Spam" "Yes" { fileinto "Junk"; }\n'
MAILBOX = "ann@example.com"
TXT_RECORDS = {"example.com": "v=spf1 ip4:192.0.2.0/24 -all", "_dmarc.example.com": "v=DMARC1; p=reject"}
CLIENT_ATTRIBUTES = "ADDR=198.51.100.9 NAME=home.example.net LOGIN=bob@example.com"
CONTENT = (
    f"From: Bob <bob@example.com>\r\nTo: {MAILBOX}\r\nSubject: Minutes\r\nDate: {email.utils.formatdate()}\r\n"
    "Message-ID: <1@example.com>\r\nMIME-Version: 1.0\r\nContent-Type: text/plain\r\n\r\nHere are the minutes.\r\n"
).encode()


def find_violation(options):
    postfix_settings = "smtpd_sasl_authenticated_header = yes" if options.control else ""
    with Cluster(options.base_port, *Relay.get_cluster_options(options.base_port)) as cluster:
        cluster.create_mailboxes(MAILBOX)
        cluster.set_filter(FILTER)
        rewind_point = cluster.create_snapshot("start")
        with Relay(cluster, postfix_settings, txt_records=TXT_RECORDS) as relay:
            relay.send_email("bob@example.com", [MAILBOX], CONTENT, CLIENT_ATTRIBUTES, "[192.168.1.20]")
            counts = wait_until(lambda: cluster.count_messages_by_status(MAILBOX), 30, "the delivery")
            require_equal(counts, {"INBOX": 1}, "messages before the undo")
            cluster.run_undo(rewind_point, "--rescan")
            print("\n".join(result[:330] for result in relay.list_scan_results()))
        counts = cluster.count_messages(MAILBOX)
        return None if counts == {"INBOX": 1} else f"messages after the rescan: expected INBOX 1, got {counts}"


if __name__ == "__main__":
    run_script(find_violation)
