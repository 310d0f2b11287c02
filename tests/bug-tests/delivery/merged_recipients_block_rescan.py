#!/usr/bin/env python3
"""An outside sender makes a rescan wait for ever. Needs root, Postfix and rspamd.

Trigger: a sender sends the same email 100 times to one mailbox, each time under another +tag of 870 bytes. Postfix and
rspamd accept every transaction. The operator then runs `undo run --rescan`. The control has tags of 8 bytes.
Expected (FIL-6, FIL-7): the undo commits, because rspamd is healthy and has scanned each of these transactions.
Got: the rescan merges the 100 recipients into one request, whose header rspamd refuses at every retry.
"""

import email.utils
import json
import sys

sys.dont_write_bytecode = True
from mail_cluster import Cluster, run_script, wait_until
from mail_relay import Relay

FILTER = 'require "fileinto";\nif header :is "X-Spam" "Yes" { fileinto "Junk"; }\n'
MAILBOX = "ann@example.com"
CONTENT = (
    f"From: sender@example.org\r\nTo: {MAILBOX}\r\nSubject: Offer\r\nDate: {email.utils.formatdate()}\r\n"
    "Message-ID: <1@example.org>\r\n\r\nText.\r\n"
).encode()
TRANSACTION_COUNT = 100
UNDO_TIMEOUT_SECONDS = 60


def find_violation(options):
    with Cluster(options.base_port, *Relay.get_cluster_options(options.base_port)) as cluster:
        cluster.create_mailboxes(MAILBOX)
        cluster.set_filter(FILTER)
        rewind_point = cluster.create_snapshot("start")
        with Relay(cluster, "in_flow_delay = 0") as relay:
            for index in range(TRANSACTION_COUNT):
                recipient = f"ann+{index:0{8 if options.control else 870}}@example.com"
                relay.send_email("sender@example.org", [recipient], CONTENT, "ADDR=192.0.2.7 NAME=mx.example.org", "mx.example.org")
            wait_until(
                lambda: sum(cluster.count_messages_by_status(MAILBOX).values()) == TRANSACTION_COUNT, 60, "the deliveries"
            )
            arguments = ("undo", "run", "--to", rewind_point, "--rescan", "--yes")
            exit_status, _ = cluster.try_command(*arguments, timeout_seconds=UNDO_TIMEOUT_SECONDS)
            status = cluster.run_command("undo", "status")
            print(f"exit status {exit_status}, rescan {json.dumps(status.get('rescan'))[:600]}")
        if status["state"] != "committed":
            return f"state of the undo after {UNDO_TIMEOUT_SECONDS} s: expected committed, got {status['state']}"
        return None


if __name__ == "__main__":
    run_script(find_violation)
