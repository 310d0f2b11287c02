#!/usr/bin/env python3
"""During an undo, a delivery with a slow script is neither answered nor refused within 2 s (followup-4; P6).

Trigger:  an undo is open. The user's script takes a few seconds, and 4 emails arrive at once.
Expected: each gets 250 or 451 within 2 s.
Got:      the front-end goes on polling for up to a minute.
Control:  the script is fast.
"""

import sys

sys.dont_write_bytecode = True
from followup_support import ADDRESS, deliver_concurrently, install_slow_script, time_delivery
from horizon_support import open_undo
from local_cluster import build_email, run_reproduction
from meter_support import LoggedCluster
from outbox_support import create_rewind_point

# The promised 2 s, and a margin for a busy machine.
MAX_DURATION_SECONDS = 4


def reproduce_bug(options) -> str | None:
    with LoggedCluster(options.base_port, shard_count=1) as cluster:
        cluster.create_mailboxes([ADDRESS])
        time_delivery(cluster, build_email("first"))
        install_slow_script(cluster, 0 if options.control else 30)
        open_undo(cluster, to=create_rewind_point(cluster))
        results = deliver_concurrently(cluster, [build_email(f"letter{index}") for index in range(4)])
        print(results)
        duration_seconds = max(result[2] for result in results)
        return f"a delivery was answered after {duration_seconds} s" if duration_seconds > MAX_DURATION_SECONDS else None


if __name__ == "__main__":
    run_reproduction(__doc__, reproduce_bug)
