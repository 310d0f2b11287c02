#!/usr/bin/env python3
"""A replica erases a database that does not open, although it holds the last copy of acknowledged mail (open-1; REP-6).

Trigger:  the only storage node stops. A record of its log is damaged, so only the database holds the later emails. A file of
          the database is damaged too. segment: the body segment loses its last byte. current: RocksDB's CURRENT is deleted.
          manifest: the second half of its MANIFEST is zeroed. transient: a table file is missing at the start, and returns.
          With --control, only the log is damaged.
Expected: the bodies stay on disk, before and after `cluster force-recover`. In the scenarios `segment` and `transient`,
          INBOX then has every email.
Got:      the start deletes the database, and the recovery continues from the cut log.
"""

import argparse
import secrets
import sys

sys.dont_write_bytecode = True
from cluster_harness import Cluster, find_bytes, log_progress, run_main, wait_until

ADDRESS = "user@example.org"
FILE_PATTERNS = {"segment": "*.segment", "current": "CURRENT", "manifest": "MANIFEST-*", "transient": "*.sst"}


def run_scenario(arguments: argparse.Namespace) -> str | None:
    with Cluster(arguments.base_port, initial_node_count=1) as cluster:
        cluster.start_cluster()
        cluster.create_mailboxes([ADDRESS])
        expected_subjects = cluster.deliver_emails(ADDRESS, "damaged", 1)
        for index in range(5):
            cluster.deliver_email(ADDRESS, f"later-{index}", "".join(f"{secrets.token_urlsafe(50)} \r\n" for _ in range(300)))
            expected_subjects.add(f"later-{index}")
        cluster.stop_node(1)

        shards_directory = cluster.get_data_directory(1) / "shards"
        body_bytes = next(shards_directory.glob("shard-0/*/*.segment")).read_bytes()[1000:1040]
        log_path, offset = find_bytes(cluster.get_data_directory(1) / "raft/log", "*.wal", b"damaged-0")
        with log_path.open("r+b") as file:
            file.seek(offset)
            file.write(bytes(4))
        path = next(shards_directory.glob(f"shard-0/*/{FILE_PATTERNS[arguments.scenario]}"))
        content = path.read_bytes()
        if not arguments.control:
            if arguments.scenario == "segment":
                path.write_bytes(content[:-1])
            elif arguments.scenario == "manifest":
                path.write_bytes(content[:len(content) // 2].ljust(len(content), b"\0"))
            else:
                path.unlink()

        cluster.start_node(1)
        wait_until(lambda: any(text in cluster.describe_status() for text in ("lost log entries", "damaged data is kept")),
                   60, "the report of the damage")
        if arguments.scenario == "transient" and not arguments.control:
            wait_until(lambda: "is corrupt" in cluster.read_node_log(1), 60, "the failure to open the database")
            path.write_bytes(content)

        def try_recovery() -> int | None:
            log_progress(cluster.run_command("cluster", "force-recover", "--accept-data-loss", check=False))
            return cluster.find_leader(0)

        wait_until(try_recovery, 60, "a leader", 3)
        if not find_bytes(shards_directory, "*.segment", body_bytes):
            return f"no segment file has the bodies, and INBOX has {cluster.read_inbox(ADDRESS)}"
        missing_subjects = expected_subjects - set(cluster.read_inbox(ADDRESS).values())
        if missing_subjects and (arguments.control or arguments.scenario in ("segment", "transient")):
            return f"INBOX lacks {sorted(missing_subjects)}"
        return None


if __name__ == "__main__":
    run_main(run_scenario, __doc__, 22600,
             lambda parser: parser.add_argument("--scenario", choices=tuple(FILE_PATTERNS), default="segment"))
