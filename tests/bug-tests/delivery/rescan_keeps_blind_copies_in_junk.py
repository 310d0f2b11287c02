#!/usr/bin/env python3
"""A rescan leaves good mail with several Bcc recipients in Junk if the first scan stopped early. Needs root, Postfix and rspamd.

Trigger: a faulty rule gives 7 points to a newsletter for two recipients who are not in its To field. rspamd skips its
remaining rules, so X-Spamd-Result omits FORGED_RECIPIENTS. The operator removes the rule and runs a rescan.
The control sets rspamd's `check_all_filters`, so the first scan records every symbol.
Expected (RUL-3): the rescan has the first scan's input, and the email moves to INBOX.
Got: the scans seem to differ in FORGED_RECIPIENTS, so the email keeps its fields and stays in Junk.
"""

import email.utils
import sys

sys.dont_write_bytecode = True
from mail_cluster import Cluster, require_equal, run_script, wait_until
from mail_relay import Relay

FILTER = 'require "fileinto";\nif header :is "X-Spam" "Yes" { fileinto "Junk"; }\n'
MAILBOXES = ["ann@example.com", "bob@example.com"]
FAULTY_RULE = 'regexp { LOTTERY { re = "Subject=/lottery/iH"; score = 7; } }\n'


def find_violation(options):
    settings = "options { check_all_filters = true; }\n" if options.control else ""
    content = (
        f"From: Club <club@example.org>\r\nTo: members@example.org\r\nSubject: Lottery\r\nDate: {email.utils.formatdate()}\r\n"
        "Message-ID: <1@example.org>\r\nMIME-Version: 1.0\r\nContent-Type: text/plain\r\n\r\nThe draw is on Friday.\r\n"
    ).encode()
    with Cluster(options.base_port, *Relay.get_cluster_options(options.base_port)) as cluster:
        cluster.create_mailboxes(*MAILBOXES)
        cluster.set_filter(FILTER)
        rewind_point = cluster.create_snapshot("start")
        with Relay(cluster, rspamd_settings=settings + FAULTY_RULE) as relay:
            relay.send_email("club@example.org", MAILBOXES, content, "ADDR=192.0.2.7 NAME=mx.example.org", "mx.example.org")
            for mailbox in MAILBOXES:
                counts = wait_until(lambda: cluster.count_messages_by_status(mailbox), 30, "the delivery")
                require_equal(counts, {"Junk": 1}, "messages before the undo")
            relay.stop_rspamd()
            relay.rspamd_settings = settings
            relay.start_rspamd()
            cluster.run_undo(rewind_point, "--rescan")
            print("\n".join(result[:160] for result in relay.list_scan_results()))
        counts = cluster.count_messages(MAILBOXES[0])
        return None if counts == {"INBOX": 1} else f"messages after the rescan: expected INBOX 1, got {counts}"


if __name__ == "__main__":
    run_script(find_violation)
