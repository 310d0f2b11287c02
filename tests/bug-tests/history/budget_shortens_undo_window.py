#!/usr/bin/env python3
"""Users' deletions can shrink a shard's undo window to a minute, so another user's mail cannot be restored.

Trigger: retention is 7 days and the budget is 4 MiB. A filter discards an email, and two other users of that shard expunge 10 MB.
The control leaves the expunge out.
Expected: an undo two minutes later restores the email. Got: its history has been reclaimed.

The disks lack room during the wait, so that the budget can shorten a window to a minute. It needs root, for tmpfs.
"""

import sys
import time

sys.dont_write_bytecode = True
from horizon_support import TmpfsCluster, expunge_evenly
from local_cluster import build_email, run_reproduction

ADDRESS = "user@example.com"
OTHER_ADDRESSES = ["other1@example.com", "other2@example.com"]
# The budget never shrinks a window below 60 s, and the horizon advances every 60 s.
WAIT_SECONDS = 135


def reproduce_bug(options) -> str | None:
    with TmpfsCluster(options.base_port, ("--set", "storage.retention_budget=4MiB"), shard_count=1) as cluster:
        cluster.create_mailboxes([ADDRESS, *OTHER_ADDRESSES])
        version = cluster.set_filter("discard;")
        cluster.open_smtp().send_email([ADDRESS], build_email("invoice"))
        expunge_evenly(cluster, OTHER_ADDRESSES, only_appends=options.control)
        with cluster.limit_disk_space():
            time.sleep(WAIT_SECONDS)
        repair_path = cluster.directory / "repair.sieve"
        repair_path.write_text("keep;")
        result = cluster.run_command("undo", "run", "--yes", "--to", f"filter:{version}", "--filter", repair_path)
        if result.returncode and "reclaimed" not in result.stderr:
            raise RuntimeError(f"unexpected result of `undo run`: {result.stderr}")
        return f"the undo is refused: {result.stderr.strip()}" if result.returncode else None


if __name__ == "__main__":
    run_reproduction(__doc__, reproduce_bug)
