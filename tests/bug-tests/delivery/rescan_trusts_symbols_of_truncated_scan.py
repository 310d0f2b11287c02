#!/usr/bin/env python3
"""A rescan removes an upstream X-Spam-Flag if the first scan stopped early. Needs root, Postfix and rspamd.

Trigger: a faulty rule gives 7 points. rspamd skips its remaining rules above the highest threshold, so X-Spamd-Result
omits SPAM_FLAG for an email that a forwarding provider marked. The operator removes the rule and runs a rescan.
The control sets rspamd's `check_all_filters`, so the first scan records every symbol.
Expected (FIL-7, RUL-3): the email stays in Junk, where the corrected rspamd files a new delivery of it.
Got: the rescan takes the provider's field for rspamd's own and removes it, and the email moves to INBOX.
"""

import email.utils
import sys

sys.dont_write_bytecode = True
from mail_cluster import Cluster, require_equal, run_script, wait_until
from mail_relay import Relay

FILTER = 'require "fileinto";\nif header :is "X-Spam" "Yes" { fileinto "Junk"; }\n'
MAILBOX = "ann@example.com"
REFERENCE_MAILBOX = "bob@example.com"
FAULTY_RULE = 'regexp { LOTTERY { re = "Subject=/lottery/iH"; score = 7; } }\n'


def deliver_spam(cluster, relay, mailbox):
    content = (
        f"From: Shop <shop@example.org>\r\nTo: {mailbox}\r\nSubject: Lottery\r\nDate: {email.utils.formatdate()}\r\n"
        "Message-ID: <1@example.org>\r\nMIME-Version: 1.0\r\nContent-Type: text/plain\r\nX-Spam-Flag: YES\r\n\r\nBuy this.\r\n"
    ).encode()
    relay.send_email("shop@example.org", [mailbox], content, "ADDR=192.0.2.7 NAME=mx.example.org", "mx.example.org")
    counts = wait_until(lambda: cluster.count_messages_by_status(mailbox), 30, "the delivery")
    require_equal(counts, {"Junk": 1}, f"messages of {mailbox} after the delivery")


def find_violation(options):
    settings = "options { check_all_filters = true; }\n" if options.control else ""
    with Cluster(options.base_port, *Relay.get_cluster_options(options.base_port)) as cluster:
        cluster.create_mailboxes(MAILBOX, REFERENCE_MAILBOX)
        cluster.set_filter(FILTER)
        rewind_point = cluster.create_snapshot("start")
        with Relay(cluster, rspamd_settings=settings + FAULTY_RULE) as relay:
            deliver_spam(cluster, relay, MAILBOX)
            relay.stop_rspamd()
            relay.rspamd_settings = settings
            relay.start_rspamd()
            cluster.run_undo(rewind_point, "--rescan")
            deliver_spam(cluster, relay, REFERENCE_MAILBOX)
            print("\n".join(result[:160] for result in relay.list_scan_results()))
        counts = cluster.count_messages(MAILBOX)
        return None if counts == {"Junk": 1} else f"messages after the rescan: expected Junk 1, got {counts}"


if __name__ == "__main__":
    run_script(find_violation)
