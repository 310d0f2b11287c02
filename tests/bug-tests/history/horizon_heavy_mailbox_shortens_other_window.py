#!/usr/bin/env python3
"""One user's expunge takes the undo window of another user, whose history alone fits the budget (horizon-6; B8).

Trigger:  retention is 7 days, the budget is 4 MiB, and the disk has room. A client expunges 3 MB of one user's mail. Two days later another
          user expunges 10 MB. Three further mailboxes are idle.
Expected: "the largest first": the second user gives up history, and an undo still restores the first user's mail.
Got:      the first user's history is reclaimed.
Control:  the second user expunges nothing.
It needs libfaketime.
"""

import sys

sys.dont_write_bytecode = True
from horizon_support import ClockJumpCluster, expunge_megabytes, list_warnings
from local_cluster import run_reproduction
from outbox_support import create_rewind_point

ADDRESSES = [f"user{index}@example.com" for index in range(5)]


def reproduce_bug(options) -> str | None:
    with ClockJumpCluster(options.base_port, ("--set", "storage.retention_budget=4MiB"), storage_node_count=1, shard_count=1) as cluster:
        cluster.create_mailboxes(ADDRESSES)
        point = create_rewind_point(cluster)
        expunge_megabytes(cluster, ADDRESSES[0], 3)
        for hour_count in range(15, 91, 15):
            cluster.set_elapsed_hours(hour_count)
            if hour_count == 45:
                expunge_megabytes(cluster, ADDRESSES[1], only_appends=options.control)
        print(list_warnings(cluster))
        result = cluster.run_command("undo", "run", "--yes", "--to", point, "--mailbox", ADDRESSES[0], "--cancel-client", "127.0.0.1")
        if "reclaimed" in result.stderr:
            return f"the undo is refused: {result.stderr.strip()}"
        result.check_returncode()
        return None


if __name__ == "__main__":
    run_reproduction(__doc__, reproduce_bug)
