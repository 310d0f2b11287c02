#!/usr/bin/env python3
"""An incident's command ends at the first of several brief partial corrections, whose mail stays discarded (ledger-6; INC-4).

Trigger:  version 1 discards the 10% of the mail that is spam, and version 2 all mail. Five edits follow, 8 s apart, each of which still
          discards 40%, and then a correct version. The buckets have 10 s here, and 15 minutes for an incident that is 4 hours old.
Expected: the range includes the adjacent versions under which the share is still raised (docs/guide/incidents.md).
Got:      the only command has an `--until` at one of the edits.
Control:  one version discards 40% for the same 40 s.
"""

import shlex
import smtplib
import sys
import time
import uuid

sys.dont_write_bytecode = True
from local_cluster import LocalCluster, run_reproduction
from tools_support import start_cluster
from upgrade_traffic import ADDRESSES
from vault_backup import run_checked

BUCKET_SECONDS = 10
EMAILS_PER_SECOND = 10


def create_filter(discarded_tenths: int, comment: object) -> str:
    subjects = ", ".join(f'"class{index}"' for index in range(discarded_tenths))
    return f'# {comment}\nif header :is "Subject" [{subjects}] {{ discard; }}\n'


def send_classes(cluster: LocalCluster, start_time: float, duration_seconds: int) -> None:
    """Sends ten classes of email in turn, at a fixed rate."""
    with smtplib.SMTP("127.0.0.1", cluster.ports["frontend1"]["smtp"], "checker.example", timeout=60) as client:
        for index in range(duration_seconds * EMAILS_PER_SECOND):
            time.sleep(max(0.0, start_time + index / EMAILS_PER_SECOND - time.time()))
            identifier = uuid.uuid4().hex
            sender = f"{identifier[:8]}@{identifier[8:16]}.example"
            content = f"From: {sender}\r\nSubject: class{index % 10}\r\nMessage-ID: <{identifier}@checker.example>\r\n\r\ntext\r\n"
            client.sendmail(sender, [ADDRESSES[index // 10 % len(ADDRESSES)]], content)


def reproduce_bug(options) -> str | None:
    corrections = [(4, 40)] if options.control else [(4, 8)] * 5
    with start_cluster(LocalCluster(options.base_port, storage_node_count=1, shard_count=2)) as cluster:
        cluster.create_mailboxes(ADDRESSES)
        start_time = time.time() + -time.time() % BUCKET_SECONDS
        for index, (discarded_tenths, duration_seconds) in enumerate([(1, 90), (10, 40), *corrections, (1, 80)]):
            cluster.set_filter(create_filter(discarded_tenths, index))
            send_classes(cluster, start_time, duration_seconds)
            start_time += duration_seconds
        commands = [incident["command"] for incident in cluster.call_api("GET", "/incidents")["incidents"]]
        print(commands)
        if not commands:
            raise RuntimeError("no fault was reported")
        repaired_filter = create_filter(1, "Repaired.")
        (repair_path := cluster.directory / "repaired.sieve").write_text(repaired_filter)
        for command in commands:
            run_checked(cluster, *shlex.split(command.replace("repaired.sieve", str(repair_path)))[1:], "--yes")
        preview = cluster.run_undo(to="filter:2", filter=repaired_filter, commit=False, override_later_filters=True)
        return f"{preview['changes']} emails stay discarded after {commands}" if preview["changes"] else None


if __name__ == "__main__":
    run_reproduction(__doc__, reproduce_bug)
