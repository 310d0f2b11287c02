#!/usr/bin/env python3
"""A rescan with an unchanged rspamd moves mail whose To field names a Postfix alias of its recipient. Needs root, Postfix and rspamd.

Trigger: the settings of a Bcc recipient disable a rule. The only other recipient, in To and in the envelope, is info@example.com,
which Postfix's virtual_alias_maps turns into ann@example.com. The control sends to ann@example.com itself.
Expected (RUL-3; docs/guide/undo.md: it "stays in INBOX unless its To and Cc fields ... name a second" recipient): INBOX. Got: Junk.
"""

import email.utils
import sys

sys.dont_write_bytecode = True
from mail_cluster import Cluster, require_equal, run_script, wait_until
from mail_relay import Relay
from rescan_lacks_unrecorded_input import BLIND_RECIPIENT, MAILBOX, SCENARIOS

ALIAS = "info@example.com"
POSTFIX_SETTINGS = f"relay_domains = example.net\nrelay_transport = discard\nvirtual_alias_maps = inline:{{ {ALIAS}={MAILBOX} }}"


def find_violation(options):
    recipient = MAILBOX if options.control else ALIAS
    content = (
        f"From: Carol <carol@example.org>\r\nTo: {recipient}\r\nSubject: Lottery\r\n"
        f"Date: {email.utils.formatdate()}\r\nMessage-ID: <lottery@example.org>\r\n\r\nYou have won.\r\n"
    ).encode()
    with Cluster(options.base_port, *Relay.get_cluster_options(options.base_port)) as cluster:
        cluster.create_mailboxes(MAILBOX)
        cluster.set_filter('require "fileinto";\nif header :is "X-Spam" "Yes" { fileinto "Junk"; }\n')
        rewind_point = cluster.create_snapshot("start")
        with Relay(cluster, POSTFIX_SETTINGS, SCENARIOS["blind-copy"][0]) as relay:
            relay.send_email("carol@example.org", [recipient, BLIND_RECIPIENT], content, "ADDR=192.0.2.7 NAME=mx.example.org", "mx.example.org")
            counts = wait_until(lambda: cluster.count_messages_by_status(MAILBOX), 30, "the delivery")
            require_equal(counts, {"INBOX": 1}, "messages before the undo")
            print(cluster.run_undo(rewind_point, "--rescan")["rescan"])
            print("\n".join(relay.list_scan_results()))
        counts = cluster.count_messages(MAILBOX)
        return None if counts == {"INBOX": 1} else f"expected the message in INBOX, got {counts}"


if __name__ == "__main__":
    run_script(find_violation)
