#!/usr/bin/env python3
"""After `cluster resume` on full disks, the shard has a leader but serves no read (gaps-4; STO-6, REP-8).

Trigger:  all nodes are killed. Two start again, their disks fill up to the last 100 MiB, and the operator runs
          `cluster resume`. With --control, the third node starts instead, on a disk that is just as full.
          Each disk is a tmpfs in a private mount namespace, so the script needs `unshare` and the right to mount.
Expected: logins and reads work, as they do on full disks without a resume.
Got:      the leader cannot log its gap, so it never starts to serve.
"""

import argparse
import contextlib
import os
import shutil
import subprocess
import sys
import time

sys.dont_write_bytecode = True
from cluster_harness import Cluster, log_progress, poll_until, run_main, wait_until

ADDRESS = "user@example.org"
FREE_BYTES = 100 << 20


def fill_disk(cluster: Cluster, number: int) -> None:
    directory = cluster.get_data_directory(number)
    option = f"remount,size={shutil.disk_usage(directory).used + FREE_BYTES}"
    subprocess.run(["mount", "--options-mode", "ignore", "-o", option, directory], check=True)


def run_scenario(arguments: argparse.Namespace) -> str | None:
    with Cluster(arguments.base_port) as cluster, contextlib.ExitStack() as mounts:
        for number in (1, 2, 3):
            directory = cluster.get_data_directory(number)
            directory.mkdir()
            subprocess.run(["mount", "-t", "tmpfs", "-o", "size=2g", "tmpfs", directory], check=True)
            mounts.callback(subprocess.run, ["umount", "--lazy", directory])
        cluster.start_cluster()
        cluster.create_mailboxes([ADDRESS])
        cluster.deliver_email(ADDRESS, "first")
        cluster.read_inbox(ADDRESS)
        time.sleep(1)
        cluster.kill_nodes(1, 2, 3)
        cluster.start_after_reboot(1, 2)
        wait_until(lambda: all(cluster.get_status(number).get("leaderless_shards") for number in (1, 2)), 60, "the nodes")
        time.sleep(3)
        for number in (1, 2, 3):
            fill_disk(cluster, number)
        time.sleep(2)
        if arguments.control:
            cluster.start_node(3)
        else:
            cluster.resume_cluster()
        is_readable = poll_until(lambda: cluster.try_read_inbox(ADDRESS), 30)
        log_progress(f"serving={cluster.get_status().get('serving')} {cluster.describe_status()}")
        return None if is_readable else "INBOX is unreadable 30 s after the election"


if __name__ == "__main__":
    if "IN_MOUNT_NAMESPACE" not in os.environ:
        options = ["--mount"] if os.geteuid() == 0 else ["--mount", "--map-root-user"]
        if subprocess.run(["sh", "-c", 'unshare "$@" true', "sh", *options]).returncode:
            print("ERROR: the script could not run: `unshare --mount` failed")
            sys.exit(2)
        os.execvpe("unshare", ["unshare", *options, sys.executable, *sys.argv], os.environ | {"IN_MOUNT_NAMESPACE": "1"})
    run_main(run_scenario, __doc__, 22400)
