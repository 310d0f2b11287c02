#!/usr/bin/env python3
"""A rescan removes fields that the first scan saw and scored, so spam returns to INBOX. Needs root, Postfix and rspamd.

Trigger: a forwarding provider has marked an email with `X-Spam-Flag: YES`, for which rspamd's packaged rule SPAM_FLAG
gives 5 points, so it is in Junk. The operator runs `undo run --rescan`, with rspamd's configuration unchanged.
The control earns the 5 points by its subject.
Expected (docs/design/scan-records.md: "as the milter saw it"; RUL-3): the same score, and the email stays in Junk.
Got: the rescan removes the sender's field along with the scanner's own, and the email moves to INBOX.
"""

import email.utils
import sys

sys.dont_write_bytecode = True
from mail_cluster import Cluster, require_equal, run_script, wait_until
from mail_relay import Relay

FILTER = 'require "fileinto";\nif header :is "X-Spam" "Yes" { fileinto "Junk"; }\n'
MAILBOX = "ann@example.com"
RSPAMD_SETTINGS = 'regexp { LOTTERY { re = "Subject=/lottery/iH"; score = 5; } }'


def find_violation(options):
    fields = "Subject: Lottery" if options.control else "X-Spam-Flag: YES\r\nSubject: Offer"
    content = (
        f"{fields}\r\nFrom: Shop <shop@example.org>\r\nTo: {MAILBOX}\r\nDate: {email.utils.formatdate()}\r\n"
        "Message-ID: <1@example.org>\r\nMIME-Version: 1.0\r\nContent-Type: text/plain\r\n\r\nPlease buy this.\r\n"
    ).encode()
    with Cluster(options.base_port, *Relay.get_cluster_options(options.base_port)) as cluster:
        cluster.create_mailboxes(MAILBOX)
        cluster.set_filter(FILTER)
        rewind_point = cluster.create_snapshot("start")
        with Relay(cluster, rspamd_settings=RSPAMD_SETTINGS) as relay:
            relay.send_email("shop@example.org", [MAILBOX], content, "ADDR=192.0.2.7 NAME=mx.example.org", "mx.example.org")
            counts = wait_until(lambda: cluster.count_messages_by_status(MAILBOX), 30, "the delivery")
            require_equal(counts, {"Junk": 1}, "messages before the undo")
            cluster.run_undo(rewind_point, "--rescan")
            print("\n".join(result[:200] for result in relay.list_scan_results()))
        counts = cluster.count_messages(MAILBOX)
        return None if counts == {"Junk": 1} else f"messages after the rescan: expected Junk 1, got {counts}"


if __name__ == "__main__":
    run_script(find_violation)
