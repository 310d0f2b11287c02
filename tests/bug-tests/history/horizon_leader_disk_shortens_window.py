#!/usr/bin/env python3
"""If only the leader's disk lacks room, the budget shrinks the shard's window to a minute, although a quorum has room (horizon-1).

Trigger:  retention is 10 minutes and the budget is 4 MiB. A client expunges an email, and two other users expunge 100 MB. The leader's disk
          then has 70 MiB free above its reserve, so it keeps leading and accepts mail. Both followers have over 3 GiB free.
Expected: an undo 90 s later restores the email, because "the disks have room while a quorum has more free space ... than the excess".
Got:      its history has been reclaimed.
Control:  a follower has that little space instead.
It needs root, for tmpfs.
"""

import shutil
import sys
import time

sys.dont_write_bytecode = True
from horizon_support import TmpfsCluster, expunge_megabytes, list_warnings, resize_tmpfs
from limit_support import ADDRESS, OTHER_CLIENT, find_leader_among, run_commands
from local_cluster import run_reproduction, wait_until
from outbox_support import create_rewind_point, deliver_email, list_subjects

OTHER_ADDRESSES = ["bob@example.com", "eve@example.com"]
FREE_BYTES = (512 + 70) << 20
WAIT_SECONDS = 90


def reproduce_bug(options) -> str | None:
    with TmpfsCluster(options.base_port, ("--retention", "10m", "--set", "storage.retention_budget=4MiB"), shard_count=1) as cluster:
        cluster.create_mailboxes([ADDRESS, *OTHER_ADDRESSES])
        deliver_email(cluster, ADDRESS, "invoice")
        point = create_rewind_point(cluster)
        run_commands(cluster, "SELECT INBOX", "STORE 1 +FLAGS (\\Deleted)", "EXPUNGE", source_address=OTHER_CLIENT)
        for address in OTHER_ADDRESSES:
            expunge_megabytes(cluster, address, 50)
        leader = wait_until(lambda: find_leader_among(cluster, list(cluster.storage_nodes)), 30, "a leader")
        limited_node = next(name for name in cluster.storage_nodes if (name == leader) != options.control)
        directory = cluster.directory / "data" / limited_node
        deadline = time.monotonic() + WAIT_SECONDS
        while time.monotonic() < deadline:
            resize_tmpfs(directory, shutil.disk_usage(directory).used + FREE_BYTES)
            time.sleep(1)
        deliver_email(cluster, ADDRESS, "later")
        free_mib = [shutil.disk_usage(path).free >> 20 for path in cluster.list_data_directories()]
        print(f"leader: {leader}; limited: {limited_node}; free MiB: {free_mib}; warnings: {list_warnings(cluster)}")
        result = cluster.run_command("undo", "run", "--yes", "--to", point, "--mailbox", ADDRESS, "--cancel-client", OTHER_CLIENT)
        if "reclaimed" in result.stderr:
            return f"the disks have {free_mib} MiB free, and the undo is refused: {result.stderr.strip()}"
        result.check_returncode()
        subjects = list_subjects(cluster, ADDRESS)
        return None if "invoice" in subjects.get("INBOX", []) else f"after the undo, the mailbox has {subjects}"


if __name__ == "__main__":
    run_reproduction(__doc__, reproduce_bug)
