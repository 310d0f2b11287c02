#!/usr/bin/env python3
"""`--rescore` commits a wrong verdict after a local rule file has changed (session-1; guide/rescan). Needs root, Postfix and rspamd.

Trigger: rspamd's weight of LOTTERY is raised, and its rule is narrowed to exempt a receipt, which is one of 201 emails with that symbol.
The rule is in a Lua file that the section `modules` loads, as the packaged configuration does for `plugins.d/`. In the control, it is in the
section `regexp`.
Expected: the receipt stays in INBOX, or the undo is refused.
"""

import argparse
import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "delivery"))
from assumptions_rspamd import FILTER, MAILBOX, deliver_emails, run_undo_or_find_refusal
from mail_cluster import Cluster, run_script
from mail_relay import Relay

SPAM_COUNT = 200


def configure_rule(cluster: Cluster, options: argparse.Namespace, pattern: str, weight: float) -> str:
    """Writes the rule's file, and returns rspamd's settings."""
    settings = f'group "local" {{ symbols {{ LOTTERY {{ weight = {weight}; }} }} }}\n'
    if options.control:
        return settings + f'regexp {{ LOTTERY {{ re = "Subject=/{pattern}/iH"; }} }}'
    path = cluster.write_file("lottery.lua", "rspamd_config:register_symbol({ name = 'LOTTERY', callback = function(task)\n"
                                             f"  return (task:get_subject() or ''):find('{pattern}') ~= nil\nend }})\n")
    return settings + f'lottery {{ }} modules {{ path = "{path}"; }}'


def find_violation(options: argparse.Namespace) -> str | None:
    with Cluster(options.base_port, *Relay.get_cluster_options(options.base_port), "--storage-nodes", 1) as cluster:
        relay = Relay(cluster, rspamd_settings=configure_rule(cluster, options, "lottery", 0.1))
        relay.writes_scan_records = True
        with relay:
            cluster.create_mailboxes(MAILBOX)
            cluster.set_filter(FILTER)
            rewind_point = cluster.create_snapshot("start")
            deliver_emails(cluster, relay, [f"lottery_prize{index}" for index in range(SPAM_COUNT)] + ["lottery_receipt"])
            relay.stop_rspamd()
            relay.rspamd_settings = configure_rule(cluster, options, "lottery_prize", 12)
            relay.start_rspamd()
            if run_undo_or_find_refusal(cluster, rewind_point, "--rescore"):
                return None
            counts = cluster.count_messages_by_status(MAILBOX)
            if counts.get("Junk") not in (SPAM_COUNT, SPAM_COUNT + 1):
                raise RuntimeError(f"the rule has not matched: the mailbox has {counts}")
            return None if counts["Junk"] == SPAM_COUNT else f"{SPAM_COUNT} emails are spam, but the mailbox has {counts} after the commit"


if __name__ == "__main__":
    run_script(find_violation)
