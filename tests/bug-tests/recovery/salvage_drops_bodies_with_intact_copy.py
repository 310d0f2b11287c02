#!/usr/bin/env python3
"""A salvage replaces bodies with placeholders although the log or the checkpoint holds them intact (salvage-2; P2, REP-9).

Trigger:  the only storage node has a checkpoint, accepts 5 more emails and stops. Then `cluster force-recover` runs.
          truncated: the last body segment is cut to one byte less than the checkpoint includes. The log is intact.
          With --control, it is cut to the size that the checkpoint includes.
          missing: the segments' links in the database are deleted, those in the checkpoint stay, and the last email's
          log record is damaged. With --control, the database's file CURRENT is deleted too.
Expected: every email that the log or the checkpoint holds intact keeps its body.
Got:      the database opens in spite of its segments, so the salvage reads only that, and then drops the log and the checkpoint.
"""

import argparse
import os
import secrets
import sys
import time

sys.dont_write_bytecode = True
from cluster_harness import Cluster, SetupError, find_bytes, log_progress, run_main, wait_until

ADDRESS = "user@example.org"
FILLER_ADDRESS = "filler@example.org"


def deliver_bodies(cluster: Cluster, label: str) -> dict[str, str]:
    bodies = {f"{label}-{index}": "".join(f"{secrets.token_urlsafe(50)} \r\n" for _ in range(300)) for index in range(5)}
    for subject, body in bodies.items():
        cluster.deliver_email(ADDRESS, subject, body)
    return bodies


def run_scenario(arguments: argparse.Namespace) -> str | None:
    # This retention makes the checkpoint interval one minute.
    with Cluster(arguments.base_port, initial_node_count=1, settings={"storage.retention": "1m"}) as cluster:
        cluster.start_cluster()
        cluster.create_mailboxes([ADDRESS, FILLER_ADDRESS])
        directory = cluster.get_data_directory(1)
        earlier_bodies = deliver_bodies(cluster, "earlier")
        cluster.deliver_filler(FILLER_ADDRESS, 1)
        segment_sizes = {path: path.stat().st_size for path in directory.glob("shards/shard-0/*/*.segment")}
        wait_until(lambda: list(directory.glob("raft/groups/shard-0/checkpoints/snapshot_*/*.segment")), 150, "a checkpoint")
        time.sleep(1)
        later_bodies = deliver_bodies(cluster, "later")
        cluster.deliver_email(ADDRESS, "last-email")
        cluster.stop_node(1)

        if arguments.scenario == "truncated":
            expected_bodies = later_bodies
            paths = [path for path, size in segment_sizes.items() if path.stat().st_size > size]
            if len(paths) != 1:
                raise SetupError(f"the later emails have extended {paths} instead of one segment")
            os.truncate(paths[0], segment_sizes[paths[0]] - (0 if arguments.control else 1))
        else:
            expected_bodies = earlier_bodies
            for path in segment_sizes:
                path.unlink()
            if arguments.control:
                next(directory.glob("shards/shard-0/*/CURRENT")).unlink()
            log_path, offset = find_bytes(directory / "raft/log", "*.wal", b"last-email")
            with log_path.open("r+b") as file:
                file.seek(offset)
                file.write(bytes(4))
        cluster.start_node(1)
        wait_until(lambda: cluster.find_leader(0) or "damaged data is kept" in cluster.describe_status(),
                   60, "a leader or the report of the damage")

        def try_recovery() -> int | None:
            output = cluster.run_command("cluster", "force-recover", "--accept-data-loss", check=False)[1]
            log_progress(f"`cluster force-recover`: {output.get('groups', output)}")
            return cluster.find_leader(0)

        wait_until(try_recovery, 60, "a leader", 3)
        cluster.read_inbox(ADDRESS)
        with cluster.open_session(ADDRESS, login_timeout=30) as session:
            session.select("INBOX", readonly=True)
            _, data = session.uid("FETCH", "1:*", "(BODY.PEEK[])")
        contents = [item[1].decode() for item in data if isinstance(item, tuple)]
        lost = [subject for subject, body in expected_bodies.items() if not any(body in content for content in contents)]
        placeholder_count = sum("[Lost to disk damage]" in content for content in contents)
        return f"the bodies of {lost} are lost, and {placeholder_count} emails have a placeholder" if lost else None


if __name__ == "__main__":
    run_main(run_scenario, __doc__, 22600,
             lambda parser: parser.add_argument("--scenario", choices=("truncated", "missing"), default="truncated"))
