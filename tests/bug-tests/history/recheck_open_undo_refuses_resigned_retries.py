#!/usr/bin/env python3
"""While any undo is open, an email with a slow script is never accepted if its retries differ in a per-attempt field (audit-5; USR-1, P6).

Trigger:  an undo of another mailbox is open. The user's script needs over 2 s. The sender makes 4 attempts, each on an idle cluster.
          They differ only in the DKIM-Signature field, as with an MTA that signs in its transport.
Expected: the second attempt gets 250, because "the leader keeps its result for a day, for the retry".
Got:      each attempt gets 451, and runs the script again.
Control:  all attempts have the same field.
"""

import sys

sys.dont_write_bytecode = True
from followup_support import ADDRESS, install_slow_script, time_delivery
from local_cluster import build_email, run_reproduction
from meter_support import LoggedCluster
from quorum_support import log_progress
from rules_support import Mailbox, create_snapshot
from stress_support import wait_for_idle_nodes

ATTEMPT_COUNT = 4


def reproduce_bug(options) -> str | None:
    with LoggedCluster(options.base_port, shard_count=1) as cluster:
        cluster.create_mailboxes([ADDRESS])
        install_slow_script(cluster)
        other_address = Mailbox(cluster).address
        cluster.wait_for_undo(cluster.call_api("POST", "/undo/rewind", {"to": create_snapshot(cluster), "mailboxes": [other_address]})["id"])
        for attempt in range(1, ATTEMPT_COUNT + 1):
            wait_for_idle_nodes(cluster, 120)
            timestamp = 1_800_000_000 + (0 if options.control else 900 * attempt)
            signature = f"DKIM-Signature: v=1; a=rsa-sha256; d=checker.example; s=a; t={timestamp}; b={timestamp:x}\r\n"
            outcome, reply, duration_seconds = time_delivery(cluster, signature.encode() + build_email("invoice", identity="received"))
            log_progress(f"attempt {attempt} after {duration_seconds} s: {reply}")
            if outcome == "ok":
                return None
    return f"none of {ATTEMPT_COUNT} attempts got 250"


if __name__ == "__main__":
    run_reproduction(__doc__, reproduce_bug)
