#!/usr/bin/env python3
"""A rescan scores an email with the recipients of another transaction. Needs root, Postfix and rspamd.

Trigger: a sender's MTA uses one transaction per recipient, so the same bytes reach two mailboxes of one shard in two
transactions. rspamd has a stricter threshold for one of the recipients. The operator runs `undo run --rescan` with
rspamd's configuration unchanged. In the control, the second email has another Message-ID.
Expected (FIL-7, UND-3): each delivery gets its original score and action, so nothing moves.
Got: one scan names both recipients, so the other user's threshold applies, and good mail moves from INBOX to Junk.
"""

import email.utils
import sys

sys.dont_write_bytecode = True
from mail_cluster import Cluster, require_equal, run_script, wait_until
from mail_relay import Relay

FILTER = 'require "fileinto";\nif header :is "X-Spam" "Yes" { fileinto "Junk"; }\n'
MAILBOX = "ann@example.com"
STRICT_MAILBOX = "bob@example.com"
SETTINGS = f'settings {{ strict {{ rcpt = "{STRICT_MAILBOX}"; apply {{ actions {{ "add header" = 1; greylist = null; }} }} }} }}'
DATE = email.utils.formatdate()


def build_content(message_number):
    return (
        f"From: News <news@example.org>\r\nTo: {MAILBOX}, {STRICT_MAILBOX}\r\nSubject: Minutes\r\nDate: {DATE}\r\n"
        f"Message-ID: <{message_number}@example.org>\r\n\r\nThe minutes of the meeting.\r\n"
    ).encode()


def find_violation(options):
    with Cluster(options.base_port, *Relay.get_cluster_options(options.base_port), shard_count=1) as cluster:
        cluster.create_mailboxes(MAILBOX, STRICT_MAILBOX)
        cluster.set_filter(FILTER)
        rewind_point = cluster.create_snapshot("start")
        with Relay(cluster, rspamd_settings=SETTINGS) as relay:
            for address, message_number, folder in (MAILBOX, 1, "INBOX"), (STRICT_MAILBOX, 2 if options.control else 1, "Junk"):
                content = build_content(message_number)
                relay.send_email("news@example.org", [address], content, "ADDR=192.0.2.7 NAME=mx.example.org", "mx.example.org")
                counts = wait_until(lambda: cluster.count_messages_by_status(address), 30, "the delivery")
                require_equal(counts, {folder: 1}, f"messages of {address} before the undo")
            cluster.run_undo(rewind_point, "--rescan")
            print("\n".join(result[:200] for result in relay.list_scan_results()))
        counts = cluster.count_messages(MAILBOX)
        return None if counts == {"INBOX": 1} else f"messages of {MAILBOX} after the rescan: expected INBOX 1, got {counts}"


if __name__ == "__main__":
    run_script(find_violation)
