#!/usr/bin/env python3
"""A discard that waited for disk space erases the last replicas after the survivor is gone (kept-5; P2, REP-6).

Trigger:  the shard is recovered by force from storage3. The other nodes return with 100 MiB free, so the repeated command cannot
          write their Maildirs, and they keep their data. storage3 is then lost for good. The operator frees space, and recovers
          the shard from the others. With --control, those nodes are restarted before the space is freed.
          Their disks are tmpfs mounts in a private mount namespace, so the script needs `unshare` and the right to mount.
Expected: the mailbox has the email that all three replicas held.
Got:      both replicas erase themselves as soon as they have space, although no other copy exists any more.
"""

import argparse
import contextlib
import os
import subprocess
import sys
import time

sys.dont_write_bytecode = True
from cluster_harness import Cluster, find_bytes, log_progress, poll_until, run_main, wait_until
from resume_on_full_disks_stops_reads import ADDRESS, fill_disk


def run_scenario(arguments: argparse.Namespace) -> str | None:
    with Cluster(arguments.base_port) as cluster, contextlib.ExitStack() as mounts:
        for number in (1, 2):
            directory = cluster.get_data_directory(number)
            directory.mkdir()
            subprocess.run(["mount", "-t", "tmpfs", "-o", "size=2g", "tmpfs", directory], check=True)
            mounts.callback(subprocess.run, ["umount", "--lazy", directory])
        cluster.start_cluster()
        cluster.create_mailboxes([ADDRESS])
        cluster.deliver_email(ADDRESS, "shared")
        time.sleep(1)
        cluster.stop_node(3)
        cluster.deliver_email(ADDRESS, "lost")
        cluster.kill_nodes(1, 2)
        cluster.start_node(3)
        cluster.force_recovery(3)
        for number in (1, 2):
            cluster.start_node(number)
        wait_until(lambda: cluster.describe_status().count("shard 0: its history conflicts") == 2, 60, "the conflicts")
        for number in (1, 2):
            fill_disk(cluster, number)
        cluster.run_command("cluster", "force-recover", "--accept-data-loss")
        wait_until(lambda: any("free for the mail that is kept" in cluster.read_node_log(number) for number in (1, 2)),
                   30, "the first discard to wait for space")
        cluster.kill_nodes(3)
        if arguments.control:
            cluster.kill_nodes(1, 2)
            for number in (1, 2):
                cluster.start_node(number)
        time.sleep(15)
        log_progress(cluster.describe_status())
        for number in (1, 2):
            subprocess.run(["mount", "--options-mode", "ignore", "-o", "remount,size=2g", cluster.get_data_directory(number)],
                           check=True)
        time.sleep(15)
        log_progress(cluster.describe_status())
        # The replica that awaits a second copy keeps the email anyway, so the mailbox does not show the other's erasure.
        conflict_count = sum("shard 0" in problem and "conflict" in problem for problem in cluster.get_status()["problems"])
        if conflict_count != 2:
            return f"{conflict_count} of 2 replicas have kept their history"
        log_progress(cluster.run_command("cluster", "force-recover", "--accept-data-loss", check=False))
        inbox = poll_until(lambda: cluster.try_read_inbox(ADDRESS), 15, 1) or {}
        if "shared" in inbox.values() or find_bytes(cluster.directory, "*.mailrewind,S=*", b"Subject: shared"):
            return None
        return f"neither INBOX ({inbox}) nor a kept Maildir has the email: {cluster.run_command('mailbox', 'list', check=False)}"


if __name__ == "__main__":
    if "IN_MOUNT_NAMESPACE" not in os.environ:
        options = ["--mount"] if os.geteuid() == 0 else ["--mount", "--map-root-user"]
        if subprocess.run(["sh", "-c", 'unshare "$@" true', "sh", *options]).returncode:
            print("ERROR: the script could not run: `unshare --mount` failed")
            sys.exit(2)
        os.execvpe("unshare", ["unshare", *options, sys.executable, *sys.argv], os.environ | {"IN_MOUNT_NAMESPACE": "1"})
    run_main(run_scenario, __doc__, 22400)
