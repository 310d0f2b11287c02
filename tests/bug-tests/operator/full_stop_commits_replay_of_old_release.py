#!/usr/bin/env python3
"""An undo that release 0.1.0 has replayed must not commit after a full stop without another replay (UPG-2).

Trigger: the cluster is upgraded by a full stop between `undo replay` and `undo commit`. With --control, the replay follows the upgrade.
Expected: the commit is refused until `undo replay` has run again, and then returns the discarded email.
"""

import sys

sys.dont_write_bytecode = True
from local_cluster import LAUNCHER, Cluster, build_previous_release, create_email, run_script, wait_until

ADDRESS = "user@example.org"


def check_commit(arguments) -> str | None:
    with Cluster(arguments.base_port, launcher=build_previous_release(), storage_node_count=1, shard_count=1) as cluster:
        cluster.create_mailboxes(ADDRESS)
        version = cluster.set_filter("discard;")
        cluster.deliver_emails(ADDRESS, create_email("invoice"))
        cluster.run_json("undo", "rewind", "--to", f"filter:{version}")
        cluster.run_json("undo", "repair", "--filter", cluster.write_file("repair.sieve", "keep;"))
        if not arguments.control:
            cluster.run_json("undo", "replay")
        cluster.launcher = LAUNCHER
        cluster.upgrade_by_full_stop()
        wait_until(lambda: cluster.run_json("cluster", "status")["feature_level"] >= 5, 90, "feature level 5")
        revision = cluster.run_json("undo", "status")["repair_revision"]
        if not arguments.control and "undo replay" not in str(result := cluster.run_command("undo", "commit", "--revision", revision)):
            return f"the commit without another replay gives {result}"
        cluster.run_json("undo", "replay")
        cluster.run_json("undo", "commit", "--revision", revision)
        subjects = cluster.list_subjects(ADDRESS)
        return None if subjects == {"INBOX": ["invoice"]} else f"the mailbox has {subjects}"


run_script(check_commit, 27400)
