#!/usr/bin/env python3
"""The command that `mailbox delete` prints to revert it is refused, because another shard has a full budget (space-1).

Trigger: there are two shards, and the budget is 4 MiB. The operator deletes a mailbox. The users of the other shard expunge 10 MB.
72 s later the operator runs the printed command. The control leaves the expunge out.
Expected: the mailbox returns with its email. A repair that also concerns the other shard stays refused.
Got: the rewind point is refused as reclaimed.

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
    with TmpfsCluster(options.base_port, settings, storage_node_count=1, shard_count=2) as cluster:
        addresses = [f"user{index}@example.com" for index in range(10)]
        cluster.create_mailboxes(addresses)
        addresses_by_shard = {cluster.call_api("GET", f"/mailboxes/{address}")["shard"]: address for address in addresses}
        cluster.open_imap(addresses_by_shard[0]).require_ok("APPEND Archive", build_email("invoice"))
        output = cluster.run_command("mailbox", "delete", addresses_by_shard[0]).stdout
        arguments = output.split("mailrewind undo run ")[1].split()
        expunge_evenly(cluster, filter_by_shard(cluster, addresses, 1), only_appends=options.control)
        with cluster.limit_disk_space():
            time.sleep(WAIT_SECONDS)
        if not options.control:
            result = cluster.run_command("undo", "run", "--yes", *arguments, "--cancel-client", "127.0.0.1")
            if "reclaimed" not in result.stderr:
                raise RuntimeError(f"expected a refusal of the repair that concerns both shards, got {result}")
        for command in (["run", "--yes", *arguments], ["verify"]):
            result = cluster.run_command("undo", *command)
            if "reclaimed" in result.stderr:
                return f"`undo {command[0]}` is refused: {result.stderr.strip()}"
            if result.returncode:
                raise RuntimeError(f"unexpected result of `undo {command[0]}`: {result.stderr}")
        subjects = [message.get("subject") for message in cluster.open_imap(addresses_by_shard[0]).list_messages("Archive")]
        return None if subjects == ["invoice"] else f"after the undo, Archive holds {subjects}"


if __name__ == "__main__":
    run_reproduction(__doc__, reproduce_bug)
