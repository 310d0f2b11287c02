#!/usr/bin/env python3
"""During an undo, a write that a slow shard has logged but not answered within 2 s ends with BYE (full-4). Needs strace.

Trigger: an undo is open, and each command takes 2.6 s, because its two log syncs are delayed on every storage node. A long election
timeout prevents leader changes. The control delays nothing.
Expected: a tagged OK or NO (P6). Got: BYE with an unknown outcome.
"""

import argparse
import contextlib
import sys

sys.dont_write_bytecode = True
from local_cluster import LocalCluster, build_email, run_reproduction
from slow_shard_delays_uploaded_email import ADDRESS, delay_syncs

SYNC_DELAY_MS = 1300


def reproduce_bug(options: argparse.Namespace) -> str | None:
    with LocalCluster(options.base_port, ("--set", "cluster.election_timeout=5s"), shard_count=1) as cluster:
        cluster.create_mailboxes([ADDRESS])
        undo = cluster.call_api("POST", "/undo/rewind", {"to": f"filter:{cluster.set_filter('keep;')}"})
        cluster.wait_for_undo(undo["id"])
        with contextlib.closing(cluster.open_imap(ADDRESS)) as imap, contextlib.ExitStack() as tracers:
            imap.require_ok("APPEND INBOX", build_email("warm-up"))
            for name in () if options.control else cluster.storage_nodes:
                tracers.enter_context(delay_syncs(cluster.processes[name].pid, SYNC_DELAY_MS))
            reply = imap.execute("APPEND INBOX", build_email("delayed"))
    return f"APPEND has an unknown outcome: {reply.text}" if reply.outcome == "unknown" else None


if __name__ == "__main__":
    run_reproduction(__doc__, reproduce_bug)
