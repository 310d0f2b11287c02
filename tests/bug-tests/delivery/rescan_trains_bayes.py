#!/usr/bin/env python3
"""A rescan trains rspamd's Bayes classifier if autolearning is on. Needs root, Postfix and rspamd.

Trigger: autolearning is turned on after a delivery, and an undo rescans it. The control adds a `learn_condition`.
Expected: the rescan teaches the classifier nothing. Got: it has learned the email.
"""

import argparse
import contextlib
import email.utils
import sqlite3
import sys

sys.dont_write_bytecode = True
from mail_cluster import Cluster, require_equal, run_script, wait_until
from mail_relay import Relay

MAILBOX = "ann@example.com"
CLASSIFIER = """classifier "bayes" {
  tokenizer { name = "osb"; }
  backend = "sqlite3";
  cache { path = "${DBDIR}/learn_cache.sqlite"; }
  statfile { symbol = "BAYES_HAM"; path = "${DBDIR}/ham.sqlite"; spam = false; }
  statfile { symbol = "BAYES_SPAM"; path = "${DBDIR}/spam.sqlite"; spam = true; }
  autolearn = [-1000, -999];
  %s
}
"""
LEARN_CONDITION = """learn_condition = 'return function(task) return not task:get_request_header("X-Mailrewind-Rescan") end';"""


def find_violation(options: argparse.Namespace) -> str | None:
    words = " ".join(f"word{chr(ord('a') + index)}" for index in range(26))
    content = (
        f"From: Carol <carol@example.org>\r\nTo: {MAILBOX}\r\nSubject: Report\r\n"
        f"Date: {email.utils.formatdate()}\r\nMessage-ID: <report@example.org>\r\n\r\n{words}\r\n"
    ).encode()
    with Cluster(options.base_port, *Relay.get_cluster_options(options.base_port)) as cluster, Relay(cluster) as relay:
        cluster.create_mailboxes(MAILBOX)
        rewind_point = cluster.create_snapshot("start")
        relay.send_email("carol@example.org", [MAILBOX], content, "ADDR=192.0.2.7 NAME=mx.example.org", "mx.example.org")
        wait_until(lambda: cluster.count_messages_by_status(MAILBOX), 30, "the delivery")
        relay.stop_rspamd()
        relay.rspamd_settings = CLASSIFIER % (LEARN_CONDITION if options.control else "")
        relay.start_rspamd()
        cluster.run_undo(rewind_point, "--rescan")
        require_equal(len(relay.list_scan_results()), 2, "number of scans")
        with contextlib.closing(sqlite3.connect(relay.directory / "rspamd/spam.sqlite")) as database:
            [(token_count,)] = database.execute("SELECT count(*) FROM tokens")
        return f"the rescan added {token_count} tokens to the classifier" if token_count else None


if __name__ == "__main__":
    run_script(find_violation)
