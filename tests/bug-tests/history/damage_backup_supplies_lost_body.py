#!/usr/bin/env python3
"""A placeholder replaces a body that the cluster's backup has intact (damage-3).

Trigger:  one byte of a body is damaged on the only replica, after its log has dropped the email. The backup has it in its log, or in the
          scenario `checkpoint` in a checkpoint. In the scenario `moved`, compaction has since moved it to another file.
          With --control, no byte is damaged.
Expected: a FETCH returns the original bytes.
"""

import contextlib
import sys

sys.dont_write_bytecode = True
from damage_support import (ADDRESS, FILLER_ADDRESS, PLACEHOLDER, SMALL_LOG_OPTION, build_text, damage_segments, fetch_email, find_files,
                            trigger_checkpoint)
from local_cluster import build_email, run_reproduction, wait_until
from record_support import LoggedCluster, deliver_email
from vault_backup import create_backup, create_store, run_checked


def list_segment_names(cluster: LoggedCluster, marker: bytes) -> set[str]:
    return {path.name for path in find_files(cluster, "storage1", marker) if path.suffix == ".segment"}


def compact_segment(cluster: LoggedCluster, marker: bytes) -> None:
    """Expunges the second email, and waits until no file has the first one at its old position."""
    old_names = list_segment_names(cluster, marker)
    with contextlib.closing(cluster.open_imap(ADDRESS)) as session:
        for command in ("SELECT INBOX", "STORE 2 +FLAGS (\\Deleted)", "EXPUNGE"):
            session.require_ok(command)
    wait_until(lambda: list_segment_names(cluster, marker) - old_names, 400, "the compaction", 2)
    wait_until(lambda: not list_segment_names(cluster, marker) & old_names, 200, "the next checkpoint", 2)


def reproduce(options) -> str | None:
    text = build_text("letter", 8)
    settings = (SMALL_LOG_OPTION, "--retention=1m") if options.scenario == "moved" else (SMALL_LOG_OPTION,)
    with create_store() as store, LoggedCluster(options.base_port, (*settings, *store.settings), storage_node_count=1, shard_count=1) as cluster:
        cluster.create_mailboxes([ADDRESS, FILLER_ADDRESS])
        create_backup(cluster)
        deliver_email(cluster, [ADDRESS], build_email("contract") + text)
        deliver_email(cluster, [ADDRESS], build_email("draft") + build_text("draft", 8))
        for _ in range(4):
            create_backup(cluster)
            trigger_checkpoint(cluster, cluster.storage_nodes)
        if options.scenario != "log":
            next(store.directory.iterdir()).rename(store.directory.with_name("first-store"))
            run_checked(cluster, "backup", "init")
        create_backup(cluster)
        if options.scenario == "moved":
            compact_segment(cluster, text[3000:3060])
        if not options.control:
            damage_segments(cluster, "storage1", text[3000:3060])
        email = fetch_email(cluster)
        return None if text in email else f"the email has {email.count(PLACEHOLDER)} placeholder lines"


run_reproduction(__doc__, reproduce, ("log", "checkpoint", "moved"))
