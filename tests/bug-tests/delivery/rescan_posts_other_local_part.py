#!/usr/bin/env python3
"""A rescan with an unchanged scanner moves an exempt sender's mail to Junk. Needs root, Postfix and rspamd.

Trigger: rspamd's settings disable a rule for one envelope sender, whose local part Postfix then rewrites. The control has no rewriting.
Expected (FIL-7, RUL-3): the email stays in INBOX. Got: the rescan posts the new sender, and the email moves to Junk.
"""

import argparse
import email.utils
import sys

sys.dont_write_bytecode = True
from mail_cluster import Cluster, require_equal, run_script, wait_until
from mail_relay import Relay

MAILBOX = "ann@example.com"
POSTFIX_SETTINGS = "sender_canonical_maps = inline:{root@example.org=noreply@example.org}"
RSPAMD_SETTINGS = """regexp { LOTTERY { re = "Subject=/lottery/iH"; score = 7; } }
settings { a { from = "root@example.org"; apply { symbols_disabled = ["LOTTERY"]; } } }
"""


def find_violation(options: argparse.Namespace) -> str | None:
    content = (
        f"From: Carol <carol@example.org>\r\nTo: {MAILBOX}\r\nSubject: Lottery\r\n"
        f"Date: {email.utils.formatdate()}\r\nMessage-ID: <lottery@example.org>\r\n\r\nYou have won.\r\n"
    ).encode()
    with Cluster(options.base_port, *Relay.get_cluster_options(options.base_port)) as cluster:
        cluster.create_mailboxes(MAILBOX)
        cluster.set_filter('require "fileinto";\nif header :is "X-Spam" "Yes" { fileinto "Junk"; }\n')
        rewind_point = cluster.create_snapshot("start")
        with Relay(cluster, "" if options.control else POSTFIX_SETTINGS, RSPAMD_SETTINGS) as relay:
            relay.send_email("root@example.org", [MAILBOX], content, "ADDR=192.0.2.7 NAME=mx.example.org", "mx.example.org")
            counts = wait_until(lambda: cluster.count_messages_by_status(MAILBOX), 30, "the delivery")
            require_equal(counts, {"INBOX": 1}, "messages before the undo")
            cluster.run_undo(rewind_point, "--rescan")
            print("\n".join(relay.list_scan_results()))
        counts = cluster.count_messages(MAILBOX)
        return None if counts == {"INBOX": 1} else f"messages after the rescan: expected INBOX 1, got {counts}"


if __name__ == "__main__":
    run_script(find_violation)
