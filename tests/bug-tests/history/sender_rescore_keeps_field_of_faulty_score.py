#!/usr/bin/env python3
"""`--rescore` keeps a header field that a rule derived from the faulty score (sender-2; guide/rescan). Needs root, Postfix and rspamd.

Trigger: a local rule of the stage `idempotent`, where rspamd's header fields are written, adds `X-Quarantine: Yes` from a score of 20 on, and
the site filter files such mail into Junk. A wrong weight gives one of 201 emails that score. The operator corrects the weight,
which leaves rspamd's action as it was. The control uses `--rescan`.
Expected: the email moves to INBOX, because "an email whose score or composites a rule has read" is scanned; or the undo is refused.
"""

import argparse
import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "delivery"))
from assumptions_rspamd import MAILBOX, deliver_emails, run_undo_or_find_refusal
from mail_cluster import Cluster, run_script
from mail_relay import Relay

FILTER = 'require "fileinto"; if header :is "X-Quarantine" "Yes" { fileinto "Junk"; }'
RULE = """rspamd_config:register_symbol({ name = 'QUARANTINE_FIELD', type = 'idempotent', callback = function(task)
  if task:get_metric_score()[1] >= 20 then
    task:set_milter_reply({ add_headers = { ['X-Quarantine'] = { value = 'Yes', order = 1 } } })
  end
end })
"""


def configure_rules(cluster: Cluster, weight: float) -> str:
    """Writes the rule's file, and returns rspamd's settings."""
    return (f'group "local" {{ symbols {{ BULK {{ weight = 7; }} INVOICE {{ weight = {weight}; }} }} }}\n'
            'regexp { BULK { re = "Subject=/./H"; } INVOICE { re = "Subject=/invoice/H"; } }\n'
            f'quarantine {{ }} modules {{ path = "{cluster.write_file("quarantine.lua", RULE)}"; }}')


def find_violation(options: argparse.Namespace) -> str | None:
    with Cluster(options.base_port, *Relay.get_cluster_options(options.base_port), "--storage-nodes", 1) as cluster:
        relay = Relay(cluster, rspamd_settings=configure_rules(cluster, 30))
        relay.writes_scan_records = True
        with relay:
            cluster.create_mailboxes(MAILBOX)
            cluster.set_filter(FILTER)
            rewind_point = cluster.create_snapshot("start")
            deliver_emails(cluster, relay, [f"letter{index}" for index in range(200)] + ["invoice"])
            if (counts := cluster.count_messages_by_status(MAILBOX)).get("Junk") != 1:
                raise RuntimeError(f"the rule has not matched: the mailbox has {counts}")
            relay.stop_rspamd()
            relay.rspamd_settings = configure_rules(cluster, 0.1)
            relay.start_rspamd()
            if run_undo_or_find_refusal(cluster, rewind_point, "--rescan" if options.control else "--rescore"):
                return None
            counts = cluster.count_messages_by_status(MAILBOX)
            return f"no email has a score of 20, but the mailbox has {counts} after the commit" if counts.get("Junk") else None


if __name__ == "__main__":
    run_script(find_violation)
