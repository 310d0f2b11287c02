#!/usr/bin/env python3
"""Once the budget has shortened a mailbox's window, `undo report --mailbox` says that an earlier undo did not change it (horizon-4; UND-7).

Trigger:  an undo of all mailboxes restores an email. That user then expunges 10 MB under a budget of 4 MiB, and the disk lacks room for a while.
Expected: the report lists the change, like the user's notice, or is refused because the history has been reclaimed.
Got:      "Undo u1 changes nothing in this mailbox", with exit status 0.
Control:  the user expunges nothing.
It needs root, for tmpfs.
"""

import sys
import time

sys.dont_write_bytecode = True
from horizon_support import TmpfsCluster, expunge_megabytes, list_verbs
from limit_support import ADDRESS, OTHER_CLIENT, run_commands
from local_cluster import run_reproduction, wait_until
from outbox_support import commit_undo, create_rewind_point, deliver_email, read_notices


def reproduce_bug(options) -> str | None:
    settings = ("--retention", "10m", "--set", "storage.retention_budget=4MiB")
    with TmpfsCluster(options.base_port, settings, storage_node_count=1, shard_count=1) as cluster:
        cluster.create_mailboxes([ADDRESS, "bob@example.com", "eve@example.com"])
        deliver_email(cluster, ADDRESS, "invoice")
        point = create_rewind_point(cluster)
        run_commands(cluster, "SELECT INBOX", "STORE 1 +FLAGS (\\Deleted)", "EXPUNGE", source_address=OTHER_CLIENT)
        undo_id = commit_undo(cluster, to=point, cancel_clients=[OTHER_CLIENT])["id"]
        changes = read_notices(cluster, ADDRESS)[0]["changes"]
        expunge_megabytes(cluster, ADDRESS, only_appends=options.control)
        with cluster.limit_disk_space():
            if options.control:
                time.sleep(80)
            else:
                wait_until(lambda: "Cutover" not in list_verbs(cluster, ADDRESS), 180, "the budget to shorten the mailbox's window", 1)
        verification = cluster.run_command("undo", "verify", "--id", undo_id)
        print(f"`undo verify` exited with {verification.returncode}:\n{verification.stdout}")
        result = cluster.run_command("undo", "report", "--id", undo_id, "--mailbox", ADDRESS)
        if "invoice" in result.stdout or "reclaimed" in result.stdout + result.stderr:
            return None
        result.check_returncode()
        return f"the notice lists {len(changes)} change, but the report says: {result.stdout.strip()}"


if __name__ == "__main__":
    run_reproduction(__doc__, reproduce_bug)
