#!/usr/bin/env python3
"""After the clocks go back, `backup create` times out and `backup restore --at` includes later mail (backup-clock).

Trigger:  the clock of a one-node cluster goes back (needs libfaketime). With --scenario behind (default) by two days, with
          `repeated` to the start of the backup, and with `ahead` by the day that it was ahead at the first upload.
Expected: `backup create` succeeds, and --at restores exactly the mail before an instant of the cluster's clock. It may
          refuse an instant that the clock has shown twice.
"""

import json
import re
import secrets
import sys
import tempfile
import time
from datetime import datetime
from pathlib import Path

sys.dont_write_bytecode = True
from local_cluster import LocalCluster, build_email, run_reproduction, wait_until

ADDRESS = "user@example.com"
DAY_SECONDS = 86_400
REPEATED_SECONDS = 60


def read_time(cluster: LocalCluster) -> str:
    return cluster.call_api("GET", "/backup")["time"]


def set_clock_offset(cluster: LocalCluster, offset_seconds: int) -> None:
    cluster.set_clock_offset("storage1", offset_seconds)
    wait_until(lambda: abs(datetime.fromisoformat(read_time(cluster)).timestamp() - time.time() - offset_seconds) < 5, 60, "the clock's step")


def deliver_email(cluster: LocalCluster, subject: str) -> str:
    """Returns an instant after this delivery and before the next."""
    [(outcome, reply)] = cluster.open_smtp().send_email([ADDRESS], build_email(subject))
    if outcome != "ok":
        raise RuntimeError(f"delivery of {subject}: {reply}")
    time.sleep(1)
    instant = read_time(cluster)
    time.sleep(1)
    return instant


def create_backup(cluster: LocalCluster) -> bool:
    return cluster.run_command("backup", "create", "--max-wait", "40s").returncode == 0


def restore_subjects(cluster: LocalCluster, instant: str) -> list[str] | str:
    """Returns the subjects, or the command's error."""
    maildir = cluster.directory / secrets.token_hex(4)
    result = cluster.run_command("backup", "restore", "--mailbox", ADDRESS, "--maildir", maildir, "--at", instant)
    return result.stderr.strip() if result.returncode else sorted(
        re.search(r"^Subject: (\S+)", path.read_text(), re.M)[1] for path in maildir.glob("cur/*"))


def reproduce(options) -> str | None:
    first_offset, second_offset = (0, 0) if options.control else {
        "behind": (0, -2 * DAY_SECONDS), "repeated": (0, -REPEATED_SECONDS), "ahead": (DAY_SECONDS, 0)}[options.scenario]
    with tempfile.TemporaryDirectory(prefix="backup-") as directory:
        key_file = Path(directory, "key")
        key_file.touch(0o600)
        key_file.write_text(secrets.token_hex(32))
        settings = (f"--set=backup.url=file://{directory}/store", f"--set=backup.key_file={key_file}")
        cluster = LocalCluster(options.base_port, settings, storage_node_count=1, shard_count=2, uses_fake_clocks=True)
        cluster.set_clock_offset("storage1", first_offset)
        with cluster:
            cluster.create_mailboxes([ADDRESS])
            if not create_backup(cluster):
                raise RuntimeError("the first `backup create` failed")
            time.sleep(REPEATED_SECONDS if options.scenario == "repeated" else 0)
            expected_subjects = {deliver_email(cluster, "1"): ["1"]}
            create_backup(cluster)
            set_clock_offset(cluster, second_offset)
            problems = [] if create_backup(cluster) else ["`backup create` timed out"]
            expected_subjects[deliver_email(cluster, "2")] = ["1", "2"]
            deliver_email(cluster, "3")
            create_backup(cluster)
            set_clock_offset(cluster, 0)
            expected_subjects[deliver_email(cluster, "4")] = ["1", "2", "3", "4"]
            deliver_email(cluster, "5")
            create_backup(cluster)
            for instant, expected in expected_subjects.items():
                actual = restore_subjects(cluster, instant)
                print(instant, json.dumps(actual))
                if actual != expected and not (options.scenario == "repeated" and "set back" in actual):
                    problems.append(f"--at {instant} gave {actual!r}, expected {expected}")
            return "; ".join(problems) or None


run_reproduction(__doc__, reproduce, ("behind", "repeated", "ahead"))
