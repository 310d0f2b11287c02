#!/usr/bin/env python3
"""The late forward of a rescan carries the faulty scan's `X-Spam: Yes`, so its recipient gets it as spam (session-5). Needs root, Postfix and rspamd.

Trigger: Ann forwards her mail to Bob, on the same cluster. A wrong weight makes rspamd mark an invoice, which the site filter files into Junk
(scenario `junk`) or discards (`discard`). The operator corrects rspamd and runs `undo run --rescan`, which forwards the invoice. In the control,
the site filter is faulty instead, and `--filter` repairs it.
rspamd scans the forward, and adds the 5 points of SPAM_FLAG for that field to its 2.1 points.
Expected: Bob has the invoice in INBOX, as he would without the fault.
"""

import argparse
import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "delivery"))
from mail_cluster import AUXILIARY_PORT_OFFSET, HOST, Cluster, build_email, run_script, wait_until
from mail_relay import Relay

FORWARDER = "ann@example.com"
RECIPIENT = "bob@example.com"
CORRECT_WEIGHT = 2
SETTINGS = 'regexp { INVOICE { re = "Subject=/invoice/iH"; score = %s; } }'


def count_deliveries(relay: Relay, address: str) -> int:
    lines = (relay.directory / "postfix.log").read_text(errors="replace").splitlines()
    return sum(f"to=<{address}>" in line and "status=sent" in line for line in lines)


def find_violation(options: argparse.Namespace) -> str | None:
    relay_option = f"--set=relay.address={HOST}:{options.base_port + AUXILIARY_PORT_OFFSET + 2}"
    with Cluster(options.base_port, *Relay.get_cluster_options(options.base_port), relay_option, "--storage-nodes", 1) as cluster:
        relay = Relay(cluster, rspamd_settings=SETTINGS % (CORRECT_WEIGHT if options.control else 12))
        relay.writes_scan_records = True
        with relay:
            cluster.create_mailboxes(FORWARDER, RECIPIENT)
            cluster.run_command("sieve", "put", FORWARDER, cluster.write_file("forward.sieve", f'redirect "{RECIPIENT}";'), "--activate")
            action = "discard;" if options.scenario == "discard" else 'fileinto "Junk";'
            correct_filter = f'require "fileinto"; if header :is "X-Spam" "Yes" {{ {action} }}'
            rewind_point = cluster.create_snapshot("start")
            cluster.set_filter(f'require "fileinto"; {action}' if options.control else correct_filter)
            relay.send_email("carol@example.org", [FORWARDER], build_email("invoice", f"To: {FORWARDER}"), "ADDR=192.0.2.7 NAME=mx.example.org",
                             "mx.example.org")
            wait_until(lambda: count_deliveries(relay, FORWARDER), 60, f"the delivery to {FORWARDER}")
            if options.control:
                cluster.set_filter(correct_filter)
                cluster.run_undo(rewind_point, script=correct_filter)
            else:
                relay.stop_rspamd()
                relay.rspamd_settings = SETTINGS % CORRECT_WEIGHT
                relay.start_rspamd()
                cluster.run_undo(rewind_point, "--rescan")
            wait_until(lambda: count_deliveries(relay, RECIPIENT), 60, f"the late forward to {RECIPIENT}")
            counts = cluster.count_messages_by_status(RECIPIENT)
            return None if counts == {"INBOX": 1} else f"the late forward was delivered, and {RECIPIENT} has {counts or 'no message'}"


if __name__ == "__main__":
    run_script(find_violation, lambda parser: parser.add_argument("--scenario", choices=("junk", "discard"), default="junk"))
