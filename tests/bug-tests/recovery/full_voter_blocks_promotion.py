#!/usr/bin/env python3
"""A disk that fills while another node is down stops a shard for good, also after that node has returned (REP-1, STO-6).

Trigger:  storage2 is stopped for 15 s, so it is demoted. The free space of storage3 then falls below half of
          storage.disk_reserve, a user flags an email, and storage2 starts again. With --control, the disk fills after
          the return of storage2. The disk is a tmpfs in a private mount namespace, so the script needs `unshare`.
Expected: storage1 and storage2 run with free space, so the shard accepts mail within 120 s.
Got:      it accepts none, since the promotion of storage2 needs storage3. `cluster resume` changes nothing.
"""

import contextlib
import imaplib
import os
import subprocess
import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
from cluster_harness import LAUNCHER, Cluster, log_progress, poll_until, run_main

ADDRESS = "user@example.org"


@contextlib.contextmanager
def mount_tmpfs(directory):
    directory.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=2g", "tmpfs", directory], check=True)
    try:
        yield
    finally:
        subprocess.run(["umount", "--lazy", directory], check=False)


def fill_disk(cluster):
    subprocess.run(["mount", "-o", "remount,size=256m", cluster.get_data_directory(3)], check=True)
    time.sleep(3)
    with contextlib.suppress(OSError, imaplib.IMAP4.error), cluster.open_session(ADDRESS) as session:
        session.select("INBOX")
        session.store("1", "+FLAGS", "\\Flagged")


def run_scenario(arguments):
    with Cluster(arguments.base_port) as cluster, mount_tmpfs(cluster.get_data_directory(3)):
        cluster.start_cluster(arguments.launcher)
        cluster.create_mailboxes([ADDRESS])
        cluster.deliver_email(ADDRESS, "first")
        cluster.stop_node(2)
        time.sleep(15)
        cluster.deliver_email(ADDRESS, "without-storage2")
        cluster.read_inbox(ADDRESS)
        if not arguments.control:
            fill_disk(cluster)
        cluster.start_node(2, launcher=arguments.launcher)
        if arguments.control:
            cluster.wait_until_healthy()
            fill_disk(cluster)
        if poll_until(lambda: cluster.try_deliver(ADDRESS, "after-return") == 250, arguments.timeout, 1):
            return None
        log_progress(f"serving={cluster.get_status()['serving']} {cluster.describe_status()}")
        log_progress(f"`cluster resume`: {cluster.run_command('cluster', 'resume', check=False)}")
        log_progress(f"`cluster force-recover`: {cluster.run_command('cluster', 'force-recover', check=False)[1].get('groups')}")
        return (f"no email is accepted for {arguments.timeout} s with two of three nodes intact; the last reply is "
                f"{cluster.try_deliver(ADDRESS, 'last')}, and INBOX reads as {cluster.try_read_inbox(ADDRESS)}")


def add_arguments(parser):
    parser.add_argument("--launcher", type=Path, default=LAUNCHER, help="bin/mailrewind of the nodes")
    parser.add_argument("--timeout", type=int, default=120, help="the seconds within which mail must flow again")


if __name__ == "__main__":
    if "IN_MOUNT_NAMESPACE" not in os.environ:
        options = ["--mount"] if os.geteuid() == 0 else ["--mount", "--map-root-user"]
        if subprocess.run(["sh", "-c", 'unshare "$@" true', "sh", *options]).returncode:
            print("ERROR: the script could not run: `unshare --mount` failed")
            sys.exit(2)
        os.execvpe("unshare", ["unshare", *options, sys.executable, *sys.argv], os.environ | {"IN_MOUNT_NAMESPACE": "1"})
    run_main(run_scenario, __doc__, 22600, add_arguments)
