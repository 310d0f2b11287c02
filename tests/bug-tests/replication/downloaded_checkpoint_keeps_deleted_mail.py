#!/usr/bin/env python3
"""A replica never deletes a checkpoint that it has downloaded, so deleted mail stays on its disk (STO-5).

Trigger:  with storage.retention=1m, a mailbox holds one email with a random marker. A fourth node is added and
          storage3 is drained, so that storage4 downloads the shard's checkpoint. The email is then expunged. With
          --control, storage4 is restarted once after the download.
Expected: with every node up, the email leaves all files of the shard's replicas within 13 minutes
          (docs/design/storage.md, Erasure), and each replica keeps only its latest checkpoint.
Got:      the downloaded checkpoint, with the email, stays on storage4 beside the newer ones until its process ends.
"""

import secrets
import sys
import time

sys.dont_write_bytecode = True
from cluster_harness import Cluster, SetupError, log_progress, run_main, wait_until

ADDRESS = "user@example.org"
ERASURE_TIMEOUT = 14 * 60


def list_files_with_marker(directory, marker):
    matches = []
    for path in directory.rglob("*"):
        try:
            if path.is_file() and marker in path.read_bytes():
                matches.append(path)
        except FileNotFoundError:
            pass
    return matches


def list_checkpoints(cluster, number):
    return sorted(path.name for path in cluster.get_data_directory(number).glob("raft/groups/shard-0/checkpoints/snapshot_*"))


def run_scenario(arguments):
    with Cluster(arguments.base_port, settings={"storage.retention": "1m", "storage.log_size": "32MiB"}) as cluster:
        cluster.start_cluster()
        cluster.create_mailboxes([ADDRESS])
        marker = secrets.token_urlsafe(24)
        cluster.deliver_email(ADDRESS, "confidential", marker + "\r\n")
        seen_checkpoints = {number: set() for number in (1, 2, 3)}

        def has_two_checkpoint_generations():
            cluster.deliver_email(ADDRESS, f"filler-{secrets.token_hex(4)}")
            for number, names in seen_checkpoints.items():
                names.update(list_checkpoints(cluster, number))
            return all(len(names) >= 2 for names in seen_checkpoints.values())

        wait_until(has_two_checkpoint_generations, 300, "every replica to drop the start of its log", 2)
        cluster.add_node(4)
        cluster.run_command("cluster", "drain-node", "storage3")
        cluster.wait_until_healthy()
        downloaded = list_checkpoints(cluster, 4)
        if not list_files_with_marker(cluster.get_data_directory(4) / "raft" / "groups", marker.encode()):
            raise SetupError("storage4 has no checkpoint with the marker")
        log_progress(f"storage4 has downloaded {downloaded}")
        if arguments.control:
            cluster.stop_node(4)
            cluster.start_node(4)
            cluster.wait_until_healthy()
        with cluster.open_session(ADDRESS) as session:
            session.select("INBOX")
            session.store("1:*", "+FLAGS", "\\Deleted")
            if session.expunge()[0] != "OK":
                raise SetupError("EXPUNGE failed")
        deadline = time.monotonic() + ERASURE_TIMEOUT
        while True:
            time.sleep(30)
            files = [str(path.relative_to(cluster.directory)) for number in (1, 2, 4)
                     for path in list_files_with_marker(cluster.get_data_directory(number), marker.encode())]
            log_progress(f"checkpoints of storage4: {list_checkpoints(cluster, 4)}; files with the email: {files}")
            if not files:
                return None
            if time.monotonic() > deadline:
                return f"{ERASURE_TIMEOUT} s after EXPUNGE, healthy={cluster.get_status()['healthy']}, the email is in {files}"


if __name__ == "__main__":
    run_main(run_scenario, __doc__, 22100)
