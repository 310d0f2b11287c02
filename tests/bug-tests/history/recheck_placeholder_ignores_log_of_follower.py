#!/usr/bin/env python3
"""A placeholder still replaces a body that the Raft log of a follower holds (audit-4; P1, reference/reliability).

Trigger:  the leader is one checkpoint ahead of its followers, because it also writes one for the backup. One byte of a body is damaged on
          each replica while the followers' logs still have its delivery, and the leader's no longer does.
Expected: "that body is lost unless the log still has it": the email is served with its original bytes.
Got:      it reads `[Lost to disk damage]`. The leader searches only its own log, and the followers answer DAMAGED before they search theirs.
Control:  the cluster has no backup, so the leader's log has the delivery too.
"""

import sys
import uuid

sys.dont_write_bytecode = True
from damage_support import (ADDRESS, FILLER_ADDRESS, PLACEHOLDER, SMALL_LOG_OPTION, build_text, damage_segments, fetch_email, find_files,
                            list_checkpoints, trigger_checkpoint, wait_for_followers)
from local_cluster import LocalCluster, build_email, run_reproduction, wait_until
from quorum_support import deliver_with_retries, find_leader
from record_support import LoggedCluster, log_progress
from vault_backup import create_store


def wait_for_backup_checkpoint(cluster: LocalCluster, leader: str) -> None:
    earlier = list_checkpoints(cluster, leader)
    deliver_with_retries(cluster, FILLER_ADDRESS, build_email(uuid.uuid4().hex))
    wait_until(lambda: list_checkpoints(cluster, leader) - earlier, 120, f"a checkpoint of {leader}", 0.5)


def reproduce_bug(options) -> str | None:
    text = build_text("letter", 8)
    with create_store() as store:
        backup_options = () if options.control else (*store.settings, "--set=backup.retention=1m")
        with LoggedCluster(options.base_port, (SMALL_LOG_OPTION, *backup_options), shard_count=1, heap="384m") as cluster:
            cluster.create_mailboxes([ADDRESS, FILLER_ADDRESS])
            deliver_with_retries(cluster, ADDRESS, build_email("contract") + text)
            trigger_checkpoint(cluster, cluster.storage_nodes)
            if not options.control:
                wait_for_backup_checkpoint(cluster, wait_until(lambda: find_leader(cluster, 0), 30, "a leader"))
            wait_for_followers()
            for name in cluster.storage_nodes:
                damage_segments(cluster, name, text[3000:3060])
            paths = [str(path.relative_to(cluster.directory)) for name in cluster.storage_nodes for path in find_files(cluster, name, text)
                     if path.suffix == ".wal"]
            if not paths:
                raise RuntimeError("no log has the body")
            log_progress(f"files with the whole intact body: {paths}")
            email = fetch_email(cluster)
    return None if text in email else f"the email has {email.count(PLACEHOLDER)} placeholder lines, although {paths} had its body"


if __name__ == "__main__":
    run_reproduction(__doc__, reproduce_bug)
