#!/usr/bin/env python3
"""A rescan with an unchanged rspamd moves mail whose first scan had an input that nothing recorded. Needs root, Postfix and rspamd.

Triggers: the settings of a Bcc recipient that Mailrewind does not host disable a rule; a rule scores an upstream X-Spam field, which
rspamd then removes without adding its extended fields. The control runs no rescan.
Expected (FIL-7, RUL-3): the message stays in its folder.
"""

import email.utils
import sys

sys.dont_write_bytecode = True
from mail_cluster import Cluster, require_equal, run_script, wait_until
from mail_relay import Relay

MAILBOX = "ann@example.com"
BLIND_RECIPIENT = "bob@example.net"
# rspamd's settings, the further recipients, the upstream fields, and the folder.
SCENARIOS = {
    "blind-copy": (
        'regexp { LOTTERY { re = "Subject=/lottery/iH"; score = 7; } }\n'
        f'settings {{ a {{ rcpt = "{BLIND_RECIPIENT}"; apply {{ symbols_disabled = ["LOTTERY"]; }} }} }}',
        [BLIND_RECIPIENT],
        "",
        "INBOX",
    ),
    "upstream-field": ('regexp { UPSTREAM { re = "X-Spam=/yes/iH"; score = 7; } }', [], "X-Spam: Yes\r\n", "Junk"),
}


def find_violation(options, has_visible_recipient=False):
    settings, further_recipients, upstream_fields, folder = SCENARIOS[options.scenario]
    visible_recipients = [MAILBOX] + ["dave@example.net"] * has_visible_recipient
    content = (
        f"{upstream_fields}From: Carol <carol@example.org>\r\nTo: {', '.join(visible_recipients)}\r\nSubject: Lottery\r\n"
        f"Date: {email.utils.formatdate()}\r\nMessage-ID: <lottery@example.org>\r\n\r\nYou have won.\r\n"
    ).encode()
    with Cluster(options.base_port, *Relay.get_cluster_options(options.base_port)) as cluster:
        cluster.create_mailboxes(MAILBOX)
        cluster.set_filter('require "fileinto";\nif header :is "X-Spam" "Yes" { fileinto "Junk"; }\n')
        rewind_point = cluster.create_snapshot("start")
        relay = Relay(cluster, "relay_domains = example.net\nrelay_transport = discard", settings)
        relay.adds_extended_fields = not upstream_fields
        relay.writes_scan_records = has_visible_recipient or bool(upstream_fields)
        with relay:
            recipients = [*visible_recipients, *further_recipients]
            relay.send_email("carol@example.org", recipients, content, "ADDR=192.0.2.7 NAME=mx.example.org", "mx.example.org")
            counts = wait_until(lambda: cluster.count_messages_by_status(MAILBOX), 30, "the delivery")
            require_equal(counts, {folder: 1}, "messages before the undo")
            if not options.control:
                cluster.run_undo(rewind_point, "--rescan")
            print("\n".join(relay.list_scan_results()))
        counts = cluster.count_messages(MAILBOX)
        return None if counts == {folder: 1} else f"expected the message in {folder}, got {counts}"


if __name__ == "__main__":
    run_script(find_violation, lambda parser: parser.add_argument("--scenario", choices=SCENARIOS, default="blind-copy"))
