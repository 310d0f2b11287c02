#!/usr/bin/env python3
"""`message trace` does not find the discarded mail of a skipped mailbox, although its history is held (horizon-2; MON-5).

Trigger:  with `--retention 15s`, a filter discards an email, and the repair skips that mailbox. The shard's window then passes the delivery.
Expected: the trace shows the delivery, which `mailbox history` lists and a repeated undo restores.
Got:      the trace finds nothing, so the operator can conclude that `undo release` loses no mail.
Control:  retention is 10 minutes.
"""

import json
import sys
import time

sys.dont_write_bytecode = True
from horizon_support import LoggedCluster, commit_with_skip, list_verbs, open_undo, wait_for_expiry
from local_cluster import run_reproduction
from outbox_support import commit_undo, create_rewind_point, deliver_email, list_subjects

SKIPPED_ADDRESS, OTHER_ADDRESS = "ann@example.com", "bob@example.com"


def reproduce_bug(options) -> str | None:
    with LoggedCluster(options.base_port, ("--retention", "10m" if options.control else "15s"), storage_node_count=1, shard_count=1) as cluster:
        cluster.create_mailboxes([SKIPPED_ADDRESS, OTHER_ADDRESS])
        point = create_rewind_point(cluster)
        undo_id = open_undo(cluster, to=point)
        cluster.set_filter("discard;")
        for address in (SKIPPED_ADDRESS, OTHER_ADDRESS):
            deliver_email(cluster, address, "invoice")
        commit_with_skip(cluster, undo_id, [SKIPPED_ADDRESS], filter="keep;")
        if options.control:
            time.sleep(20)
        else:
            wait_for_expiry(cluster, OTHER_ADDRESS)
        result = cluster.run_command("message", "trace", "--recipient", SKIPPED_ADDRESS, "--json")
        result.check_returncode()
        verbs = list_verbs(cluster, SKIPPED_ADDRESS)
        commit_undo(cluster, to=point, mailboxes=[SKIPPED_ADDRESS], filter="keep;")
        if list_subjects(cluster, SKIPPED_ADDRESS) != {"INBOX": ["invoice"]}:
            raise RuntimeError("the repeated undo did not restore the email")
        if "invoice" in result.stdout:
            return None
        return f"the history has {verbs} and an undo restores the email, but the trace was {json.loads(result.stdout)}"


if __name__ == "__main__":
    run_reproduction(__doc__, reproduce_bug)
