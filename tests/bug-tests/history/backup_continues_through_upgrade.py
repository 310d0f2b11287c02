#!/usr/bin/env python3
"""A store that release 0.4.0 began keeps every instant through a rolling upgrade, and a store that only 0.4.0 wrote restores.

Trigger:  three storage nodes are upgraded one by one, and the first returns to 0.4.0 once, so the leaders alternate between the
          releases. PREVIOUS_LAUNCHER names an existing build of 0.4.0.
Expected: both releases verify the store meanwhile. It has no gap, and each instant restores exactly the mail that preceded it.
"""

import os
import shutil
import signal
import subprocess
import sys
import time

sys.dont_write_bytecode = True
from local_cluster import LocalCluster, run_reproduction, wait_until
from vault_backup import (RESTORED_PORT_OFFSET, EmptyCluster, create_backup, create_store, deliver_email, list_maildir_subjects,
                          list_subjects, read_instant, run_checked)

ADDRESSES = [f"user{index}@example.com" for index in range(4)]


class History:
    """The subjects that every mailbox has, and their number at each recorded instant."""

    def __init__(self, cluster: LocalCluster) -> None:
        self.cluster = cluster
        self.subjects: list[str] = []
        self.counts_by_instant: dict[str, int] = {}

    def record_instant(self) -> None:
        self.subjects.append(f"email{len(self.subjects):02}")
        for address in ADDRESSES:
            deliver_email(self.cluster, address, self.subjects[-1], 90)
        self.counts_by_instant[read_instant(self.cluster)] = len(self.subjects)
        create_backup(self.cluster)

    def list_wrong_instants(self) -> list[str]:
        wrong_instants = []
        for instant, count in self.counts_by_instant.items():
            maildir = self.cluster.directory / f"maildir{count}"
            run_checked(self.cluster, "backup", "restore", "--mailbox", ADDRESSES[count % len(ADDRESSES)], "--maildir", maildir, "--at", instant)
            if list_maildir_subjects(maildir) != self.subjects[:count]:
                wrong_instants.append(instant)
        return wrong_instants


def restart_node(cluster: LocalCluster, name: str, launcher: str) -> None:
    cluster.launcher = launcher
    cluster.kill_nodes(name, signal_number=signal.SIGTERM)
    cluster.start_node(name)
    cluster.wait_until_healthy()


def restore_subjects(base_port: int, settings: tuple) -> list[list[str]]:
    with EmptyCluster(base_port + RESTORED_PORT_OFFSET, settings, storage_node_count=1) as restored:
        restored.restore_backup()
        return [list_subjects(restored, address).get("INBOX", []) for address in ADDRESSES]


def reproduce(options) -> str | None:
    previous = os.environ.get("PREVIOUS_LAUNCHER") or subprocess.check_output([".ci/build-previous-release", "0.4.0"], text=True).splitlines()[-1]
    with create_store() as store, create_store() as previous_store:
        cluster = LocalCluster(options.base_port, store.settings, shard_count=3)
        current, cluster.launcher = cluster.launcher, previous
        with cluster:
            cluster.create_mailboxes(ADDRESSES)
            start = create_backup(cluster)["start"]
            history = History(cluster)
            history.record_instant()
            # The paused nodes leave the store unchanged during its copy.
            for name in cluster.storage_nodes:
                cluster.signal_node(name, signal.SIGSTOP)
            time.sleep(0.2)
            shutil.copytree(store.directory, previous_store.directory, dirs_exist_ok=True)
            shutil.copy(store.key_file, previous_store.key_file)
            for name in cluster.storage_nodes:
                cluster.signal_node(name, signal.SIGCONT)

            for name, launcher in (("storage1", current), ("storage2", current), ("storage1", previous), ("storage3", current)):
                restart_node(cluster, name, launcher)
                history.record_instant()
                for node in cluster.storage_nodes:
                    verify_on_node(cluster, node)
            for name in ("storage1", *cluster.get_node_names()[len(cluster.storage_nodes):]):
                restart_node(cluster, name, current)
            history.record_instant()
            wait_until(lambda: list(store.directory.glob("*/shard-0/runs/*_*")), 90, "a run of format 2")
            history.record_instant()
            restart_node(cluster, "storage2", current)
            history.record_instant()

            run_checked(cluster, "backup", "verify")
            status = create_backup(cluster)
            if status["gaps"] or status["start"] != start:
                return f"the backup began at {start}, and is now {status}"
            if wrong_instants := history.list_wrong_instants():
                return f"the instants {wrong_instants} restore other mail"
        for settings, count in ((previous_store.settings, 1), (store.settings, len(history.subjects))):
            if (found := restore_subjects(options.base_port, settings)) != [history.subjects[:count]] * len(ADDRESSES):
                return f"the restored cluster has {found}, expected {count} emails in each mailbox"
    return None


def verify_on_node(cluster: LocalCluster, node: str) -> None:
    def poll_job() -> dict | None:
        status, result = cluster.send_request(node, "POST", "/api/v1/backup/verify", {"job": job_id})
        return result if status == 200 and not result["running"] else None

    job_id = str(time.monotonic_ns())
    if problems := wait_until(poll_job, 90, f"`backup verify` on {node}")["problems"]:
        raise RuntimeError(f"`backup verify` on {node} found {problems}")


run_reproduction(__doc__, reproduce)
