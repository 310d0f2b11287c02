#!/usr/bin/env python3
"""A disk from an earlier installation with the same configuration joins the cluster as if it were current.

Trigger: run a cluster, stop it, set storage1's data directory aside, empty all three, and create the cluster again from
the same files, as after a trial. Deliver mail. Stop storage1, restore the earlier directory, and start it.
A user who is shown the trial's mail deletes it.
With --control, the restored directory is an old copy from the second installation.
Expected: storage1 refuses the directory or catches up from its peers (REP-5), and all acknowledged mail stays readable.
Got: storage1 leads, and serves the trial's mail in place of acknowledged mail. On its peers, the user's deletion
removes the acknowledged email that has the same UID.
"""

import contextlib
import shutil
import sys
import time

sys.dont_write_bytecode = True
from local_cluster import Cluster, SetupError, create_email, run_script

ADDRESSES = [f"user{index}@example.org" for index in range(12)]


def read_subjects(cluster, address):
    try:
        return cluster.list_subjects(address).get("INBOX", [])
    except (SetupError, OSError):
        return None


def delete_trial_mail(cluster, address):
    with contextlib.suppress(SetupError, OSError), contextlib.closing(cluster.open_session(address)) as session:
        messages = session.read_folder("INBOX")[1]
        uids = [message["uid"] for message in messages if message["subject"].startswith("trial")]
        session.run_command("SELECT INBOX")
        for uid in uids:
            session.run_command(f"UID STORE {uid} +FLAGS (\\Deleted)")
            session.run_command(f"UID EXPUNGE {uid}")


def deliver_batch(cluster, subjects):
    for address in ADDRESSES:
        cluster.deliver_emails(address, *map(create_email, subjects))


def check_restore(arguments):
    with Cluster(arguments.base_port, shard_count=8) as cluster:
        data_directory = cluster.cluster_directory / "data"
        copy_directory = cluster.directory / "copy"
        cluster.create_mailboxes(*ADDRESSES)
        # The restarts raise the trial's Raft terms above those of the second installation.
        for _ in range(3):
            cluster.run_json("cluster", "down")
            cluster.run_json("cluster", "up")
        deliver_batch(cluster, [f"trial{index}" for index in range(5)])
        cluster.run_json("cluster", "down")
        if not arguments.control:
            shutil.copytree(data_directory / "storage1", copy_directory)
        shutil.rmtree(data_directory)

        cluster.run_json("cluster", "up")
        cluster.create_mailboxes(*ADDRESSES)
        if arguments.control:
            cluster.run_json("cluster", "stop-node", "storage1")
            shutil.copytree(data_directory / "storage1", copy_directory)
            cluster.run_json("cluster", "up")
        expected = ["contract", "invoice", "offer"]
        deliver_batch(cluster, expected)
        cluster.run_json("cluster", "stop-node", "storage1")
        shutil.rmtree(data_directory / "storage1")
        shutil.copytree(copy_directory, data_directory / "storage1")
        print("start-node:", cluster.run_command("cluster", "start-node", "storage1"))

        wrong = {}
        deadline = time.monotonic() + 60
        while time.monotonic() < deadline:
            time.sleep(0.5)
            for address in ADDRESSES:
                subjects = read_subjects(cluster, address)
                if subjects not in (None, expected) and address not in wrong:
                    wrong[address] = subjects
                    delete_trial_mail(cluster, address)
        status = cluster.run_json("cluster", "status")
        print({"healthy": status["healthy"], "warning_count": len(status["warnings"])})
        final = {address: read_subjects(cluster, address) for address in wrong}
        print("at the end:", final)
        lost_count = sum(len(set(expected) - set(subjects)) for subjects in final.values() if subjects is not None)
        return f"{lost_count} acknowledged emails are missing; wrong reads: {wrong}" if wrong else None


run_script(check_restore, 27200)
