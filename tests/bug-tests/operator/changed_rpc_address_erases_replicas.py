#!/usr/bin/env python3
"""A storage node that restarts with another spelling of its RPC address deletes all of its replicas.

Trigger: on six storage nodes, restart the three without a coordinator replica with localhost:PORT instead of
127.0.0.1:PORT in `rpc.advertise` and `cluster.storage_nodes`, as a rollout of host names would. `server --check`
accepts the files. Then restore the files and restart the nodes again.
With --control, the same nodes restart twice with unchanged files.
Expected: a node that the topology does not list refuses to start or keeps its data, so all mail is readable afterwards.
Got: each node logs "Deleting the replica of shard N, which has moved", although no membership changed.
"""

import os
import re
import signal
import sys
import time

sys.dont_write_bytecode = True
from local_cluster import Cluster, SetupError, create_email, run_script, wait_until
from smtp_sender import send_until_accepted

ADDRESSES = [f"user{index}@example.org" for index in range(40)]


def restart_nodes(cluster, names):
    for name in names:
        if pid := cluster.list_pids().get(name):
            os.kill(pid, signal.SIGTERM)
    wait_until(lambda: not set(names) & set(cluster.list_pids()), 90, f"{names} to exit")
    for process in [cluster.start_command("cluster", "start-node", name) for name in names]:
        print("start-node:", process.communicate(timeout=300)[0].decode().strip())


def add_advertised_address(configuration):
    return re.sub(r"(?m)^rpc:\n  listen: 127\.0\.0\.1:(\d+)\n", r"\g<0>  advertise: localhost:\1\n", configuration)


def list_unreadable_addresses(cluster):
    def is_readable(address):
        try:
            return cluster.list_subjects(address) == {"INBOX": ["contract"]}
        except (SetupError, OSError):
            return False

    return [address for address in ADDRESSES if not is_readable(address)]


def check_address_change(arguments):
    with Cluster(arguments.base_port, storage_node_count=6, shard_count=12) as cluster:
        cluster.create_mailboxes(*ADDRESSES)
        for address in ADDRESSES:
            send_until_accepted(cluster.base_port + 1, "client.example.net", "sender@example.net", address, create_email("contract"))
        names = ["storage4", "storage5", "storage6"]
        files = [next(cluster.cluster_directory.rglob(f"{name}.yaml")) for name in names]
        originals = [file.read_text() for file in files]
        if not arguments.control:
            for file, text in zip(files, originals):
                file.write_text(re.sub(r"address: 127\.0\.0\.1:", "address: localhost:", add_advertised_address(text)))
        restart_nodes(cluster, names)
        time.sleep(10)
        for file, text in zip(files, originals):
            file.write_text(text)
        restart_nodes(cluster, names)

        logs = [(cluster.cluster_directory / "logs" / f"{name}.log").read_text() for name in names]
        deletion_counts = [log.count("Deleting the replica of") for log in logs]
        print("deleted replicas:", dict(zip(names, deletion_counts)))
        deadline = time.monotonic() + 90
        while (unreadable := list_unreadable_addresses(cluster)) and time.monotonic() < deadline:
            time.sleep(5)
        status = cluster.run_json("cluster", "status")
        print({key: status.get(key) for key in ("healthy", "serving", "problems", "warnings")})
        for address in unreadable[:3]:
            print(address, cluster.run_command("mailbox", "show", address, "--retry-timeout", "1s"))
        if unreadable or any(deletion_counts):
            return f"{sum(deletion_counts)} replicas deleted; {len(unreadable)} of {len(ADDRESSES)} mailboxes are gone"
        return None


run_script(check_address_change, 27200)
