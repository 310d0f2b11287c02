#!/usr/bin/env python3
"""A rescan writes text of an email's header to the node's log. Needs root, Postfix and rspamd.

Trigger: rspamd adds no extended fields, and the sender's own X-Spamd-Result names a symbol. The control omits that field.
Expected (ACC-6): logs hold no mail content. Got: the symbol's name.
"""

import sys

sys.dont_write_bytecode = True
from mail_cluster import Cluster, build_email, run_script, wait_until
from mail_relay import Relay

MAILBOX = "ann@example.com"
MARKER = "CONFIDENTIAL"


def find_violation(options):
    fields = [] if options.control else [f"X-Spamd-Result: default: False [0.00 / 6.00]; RCVD_COUNT_{MARKER}(0.00)[]"]
    with Cluster(options.base_port, *Relay.get_cluster_options(options.base_port)) as cluster:
        cluster.create_mailboxes(MAILBOX)
        rewind_point = cluster.create_snapshot("start")
        relay = Relay(cluster)
        relay.adds_extended_fields = False
        with relay:
            relay.send_email("sender@example.org", [MAILBOX], build_email(MARKER, *fields), "ADDR=192.0.2.7", "mx.example.org")
            wait_until(lambda: cluster.count_messages_by_status(MAILBOX), 30, "the delivery")
            print(cluster.run_undo(rewind_point, "--rescan")["rescan"])
        logs = [path.read_text() for path in (cluster.cluster_directory / "logs").glob("*.log")]
        return next((line for log in logs for line in log.splitlines() if MARKER in line), None)


if __name__ == "__main__":
    run_script(find_violation)
