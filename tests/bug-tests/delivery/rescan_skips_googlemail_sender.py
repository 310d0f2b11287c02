#!/usr/bin/env python3
"""A rescan leaves mail with a googlemail.com address in Junk. Needs root, Postfix and rspamd.

Trigger: a faulty rspamd rule files two emails into Junk. One has googlemail.com in From and gmail.com in its envelope, and the
other the reverse. The operator removes the rule and rescans. The control has gmail.com everywhere.
Expected (FIL-5, RUL-3): both move to INBOX, because the MTA has rewritten no sender.
Got: they stay in Junk. rspamd treats both domains as one if the local part has a dot, which the rescan takes for a rewritten sender.
"""

import argparse
import email.utils
import sys

sys.dont_write_bytecode = True
from mail_cluster import Cluster, run_script, wait_until
from mail_relay import Relay

MAILBOX = "ann@example.com"
FAULTY_SETTINGS = 'regexp { INVOICE { re = "Subject=/invoice/iH"; score = 9; } }'


def find_violation(options: argparse.Namespace) -> str | None:
    addresses = ["carol.doe@gmail.com", "carol.doe@gmail.com" if options.control else "carol.doe@googlemail.com"]
    with Cluster(options.base_port, *Relay.get_cluster_options(options.base_port)) as cluster:
        cluster.create_mailboxes(MAILBOX)
        cluster.set_filter('require "fileinto";\nif header :is "X-Spam" "Yes" { fileinto "Junk"; }\n')
        rewind_point = cluster.create_snapshot("start")
        with Relay(cluster, rspamd_settings=FAULTY_SETTINGS) as relay:
            for index, (sender, author) in enumerate((addresses, addresses[::-1])):
                content = (
                    f"From: Carol <{author}>\r\nTo: {MAILBOX}\r\nSubject: Invoice\r\n"
                    f"Date: {email.utils.formatdate()}\r\nMessage-ID: <{index}@example.org>\r\n\r\nIt is attached.\r\n"
                ).encode()
                relay.send_email(sender, [MAILBOX], content, "ADDR=192.0.2.7 NAME=mx.example.org", "mx.example.org")
            wait_until(lambda: cluster.count_messages_by_status(MAILBOX) == {"Junk": 2}, 30, "two emails in Junk")
            relay.stop_rspamd()
            relay.rspamd_settings = ""
            relay.start_rspamd()
            print(cluster.run_undo(rewind_point, "--rescan")["rescan"])
        counts = cluster.count_messages(MAILBOX)
        return None if counts == {"INBOX": 2} else f"messages after the rescan: expected INBOX 2, got {counts}"


if __name__ == "__main__":
    run_script(find_violation)
