#!/usr/bin/env python3
"""A shard on which a purge removed nothing does not keep the purge's rewind point, so the documented undo is refused.

Trigger: there are two shards, and the budget is 4 MiB. The operator purges one small email by mistake. The users of the other
shard expunge 10 MB. 72 s later the operator cancels the purge without a scope. The control leaves the expunge out.
Expected: the email returns, because the budget never takes the horizon past a purge of the last 24 hours.
Got: the other shard refuses the rewind point as reclaimed. Only an undo with `--mailbox` works.

The disks lack room during the wait, so that the budget can shorten a window to a minute. It needs root, for tmpfs.
"""

import argparse
import sys
import time

sys.dont_write_bytecode = True
from horizon_support import TmpfsCluster, expunge_evenly, filter_by_shard
from local_cluster import build_email, run_reproduction

# The budget never shrinks a window below 60 s, and with 10 minutes of retention the horizon advances every 6 s.
WAIT_SECONDS = 72


def reproduce_bug(options: argparse.Namespace) -> str | None:
    settings = ("--set", "storage.retention_budget=4MiB", "--set", "storage.retention=10m")
    with TmpfsCluster(options.base_port, settings, shard_count=2) as cluster:
        addresses = [f"user{index}@example.com" for index in range(10)]
        cluster.create_mailboxes(addresses)
        addresses_by_shard = {cluster.call_api("GET", f"/mailboxes/{address}")["shard"]: address for address in addresses}
        cluster.open_imap(addresses_by_shard[0]).require_ok("APPEND Archive", build_email("invoice"))
        time.sleep(3)
        cluster.call_api("POST", "/snapshots", {"name": "start"})
        cluster.call_api("POST", "/purges", {"folder": "Archive", "older_than": "0s"})
        expunge_evenly(cluster, filter_by_shard(cluster, addresses, 1), only_appends=options.control)
        with cluster.limit_disk_space():
            time.sleep(WAIT_SECONDS)
        arguments = ("undo", "run", "--yes", "--to", "snapshot:start", "--cancel-operation", "op1")
        result = cluster.run_command(*arguments)
        if result.returncode == 0:
            return None
        if "reclaimed" not in result.stderr:
            raise RuntimeError(f"unexpected result of `undo run`: {result.stderr}")
        scoped_result = cluster.run_command(*arguments, "--mailbox", addresses_by_shard[0])
        return f"the undo is refused (with --mailbox it exits with {scoped_result.returncode}): {result.stderr.strip()}"


if __name__ == "__main__":
    run_reproduction(__doc__, reproduce_bug)
