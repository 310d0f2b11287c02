#!/usr/bin/env python3
"""A rescan with an unchanged rspamd moves mail, for settings that no reply shows. Needs root, Postfix and rspamd.

Triggers: the milter's `spam_header` is X-Spam-Flag; the action is `rewrite subject`, which adds no X-Spam;
an exempt Postfix alias is one of two recipients; a Bcc recipient on another shard has a higher threshold. The control runs no rescan.
Expected (FIL-7, RUL-3): every message stays in its folder.
"""

import email.utils
import sys

sys.dont_write_bytecode = True
from mail_cluster import Cluster, require_equal, run_script, wait_until
from mail_relay import Relay

MAILBOX = "ann@example.com"
ALIAS = "abuse@example.com"
FILTER = 'require "fileinto";\nif header :is "%s" "Yes" { fileinto "Junk"; }\n'
RULE = 'regexp { LOTTERY { re = "Subject=/lottery/iH"; score = 7; } }\n'
SCENARIOS = {
    "spam-header": ("X-Spam-Flag", "", [MAILBOX], {"Junk": 1}),
    "rewrite-subject": (
        "X-Spam",
        'settings { a { ip = "192.0.2.7"; apply { actions { "add header" = 1000; "rewrite subject" = 5; } } } }',
        [MAILBOX],
        {"INBOX": 1},
    ),
    "exempt-alias": ("X-Spam", f'settings {{ a {{ rcpt = "{ALIAS}"; want_spam = yes; }} }}', [ALIAS, "bob@example.com"], {"INBOX": 1}),
    "blind-copy": (
        "X-Spam",
        'settings { a { rcpt = "bob@example.com"; apply { actions { "add header" = 1000; } } } }',
        [MAILBOX, "bob@example.com"],
        {"INBOX": 1},
    ),
}


def find_violation(options):
    with Cluster(options.base_port, *Relay.get_cluster_options(options.base_port)) as cluster:
        violations = []
        cluster.create_mailboxes("bob@example.com")
        for index, (scenario, (spam_header, settings, recipients, expected)) in enumerate(SCENARIOS.items()):
            mailbox = f"{scenario}@example.com"
            recipients = [mailbox if address == MAILBOX else address for address in recipients]
            cluster.create_mailboxes(mailbox)
            cluster.set_filter(FILTER % spam_header)
            rewind_point = cluster.create_snapshot(scenario)
            relay = Relay(cluster, f"virtual_alias_maps = inline:{{{ALIAS}={mailbox}}}", RULE + settings, spam_header=spam_header)
            relay.directory = cluster.work_directory / scenario
            relay.dns_port += index  # The thread of the previous DNS server still holds its port.
            visible_recipients = [mailbox] if scenario == "blind-copy" else recipients
            content = (
                f"From: Carol <carol@example.org>\r\nTo: {', '.join(visible_recipients)}\r\nSubject: Lottery\r\n"
                f"Date: {email.utils.formatdate()}\r\nMessage-ID: <{scenario}@example.org>\r\n\r\nYou have won.\r\n"
            ).encode()
            with relay:
                relay.send_email("carol@example.org", recipients, content, "ADDR=192.0.2.7 NAME=mx.example.org", "mx.example.org")
                counts = wait_until(lambda: cluster.count_messages_by_status(mailbox), 30, "the delivery")
                require_equal(counts, expected, f"{scenario}: messages before the undo")
                if not options.control:
                    cluster.run_undo(rewind_point, "--rescan")
                print("\n".join(result[:200] for result in relay.list_scan_results()))
            if (counts := cluster.count_messages(mailbox)) != expected:
                violations.append(f"{scenario}: expected {expected}, got {counts}")
        return "; ".join(violations) or None


if __name__ == "__main__":
    run_script(find_violation)
