#!/usr/bin/env python3
"""A rescan with an unchanged rspamd moves mail whose To field spells its recipient in another case. Needs root, Postfix and rspamd.

Trigger: the settings of a Bcc recipient disable a rule, and the sender writes the visible one as Ann@example.com in To,
and as ann@example.com in the envelope. The control has the lower case in both.
Expected (RUL-3; docs/guide/undo.md: it "stays in INBOX unless its To and Cc fields ... name a second" recipient): INBOX. Got: Junk.
"""

import email.utils
import sys

sys.dont_write_bytecode = True
from mail_cluster import Cluster, require_equal, run_script, wait_until
from mail_relay import Relay
from rescan_lacks_unrecorded_input import BLIND_RECIPIENT, MAILBOX, SCENARIOS


def find_violation(options):
    content = (
        f"From: Carol <carol@example.org>\r\nTo: {MAILBOX if options.control else MAILBOX.capitalize()}\r\nSubject: Lottery\r\n"
        f"Date: {email.utils.formatdate()}\r\nMessage-ID: <lottery@example.org>\r\n\r\nYou have won.\r\n"
    ).encode()
    with Cluster(options.base_port, *Relay.get_cluster_options(options.base_port)) as cluster:
        cluster.create_mailboxes(MAILBOX)
        cluster.set_filter('require "fileinto";\nif header :is "X-Spam" "Yes" { fileinto "Junk"; }\n')
        rewind_point = cluster.create_snapshot("start")
        with Relay(cluster, "relay_domains = example.net\nrelay_transport = discard", SCENARIOS["blind-copy"][0]) as relay:
            relay.send_email("carol@example.org", [MAILBOX, BLIND_RECIPIENT], content, "ADDR=192.0.2.7 NAME=mx.example.org", "mx.example.org")
            counts = wait_until(lambda: cluster.count_messages_by_status(MAILBOX), 30, "the delivery")
            require_equal(counts, {"INBOX": 1}, "messages before the undo")
            print(cluster.run_undo(rewind_point, "--rescan")["rescan"])
            print("\n".join(relay.list_scan_results()))
        counts = cluster.count_messages(MAILBOX)
        return None if counts == {"INBOX": 1} else f"expected the message in INBOX, got {counts}"


if __name__ == "__main__":
    run_script(find_violation)
