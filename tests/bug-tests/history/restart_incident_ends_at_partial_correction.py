#!/usr/bin/env python3
"""An incident's command ends at a partial correction, so the mail that this version discards stays discarded (restart-3).

Trigger: version 1 discards the 10% of the mail that is spam, version 2 all mail, version 3 still 40%, and version 4 only the spam again.
weak-first: versions 2 and 3 swap. The control lacks the fault that discards all mail, and shows that the weaker one is detectable.
Expected: a 2.5-fold change of a verdict's odds with a known cause is reported, and `end` appears once the shares are back at their
earlier values (docs/guide/incidents.md). The listed commands therefore repair all mail.
Got: the only command has `--until filter:3`, or `--to filter:3` in the scenario weak-first.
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


def create_filter(discarded_tenths: int) -> str:
    subjects = ", ".join(f'"class{index}"' for index in range(discarded_tenths))
    return f'if header :is "Subject" [{subjects}] {{ discard; }}\n'


def send_classes(cluster: LocalCluster, start_time: float, duration_seconds: int) -> None:
    """Sends ten classes of email in turn, at a fixed rate."""
    with smtplib.SMTP("127.0.0.1", cluster.ports["frontend1"]["smtp"], "checker.example", timeout=60) as client:
        for index in range(duration_seconds * EMAILS_PER_SECOND):
            time.sleep(max(0.0, start_time + index / EMAILS_PER_SECOND - time.time()))
            identifier = uuid.uuid4().hex
            sender = f"{identifier[:8]}@{identifier[8:16]}.example"
            content = f"From: {sender}\r\nSubject: class{index % 10}\r\nMessage-ID: <{identifier}@checker.example>\r\n\r\ntext\r\n"
            client.sendmail(sender, [ADDRESSES[index // 10 % len(ADDRESSES)]], content)


def reproduce(options) -> str | None:
    faults = [(1 if options.control else 10, 40), (4, 30)]
    with start_cluster(LocalCluster(options.base_port, storage_node_count=1, shard_count=2)) as cluster:
        cluster.create_mailboxes(ADDRESSES)
        start_time = time.time() + -time.time() % BUCKET_SECONDS
        for discarded_tenths, duration_seconds in [(1, 90), *(faults[::-1] if options.scenario == "weak-first" else faults), (1, 80)]:
            cluster.set_filter(create_filter(discarded_tenths))
            send_classes(cluster, start_time, duration_seconds)
            start_time += duration_seconds
        commands = [incident["command"] for incident in cluster.call_api("GET", "/incidents")["incidents"]]
        print(commands)
        if not commands:
            raise RuntimeError("no fault was reported")
        # The comment tells the script from the earlier versions.
        repaired_filter = "# Repaired.\n" + create_filter(1)
        (repair_path := cluster.directory / "repaired.sieve").write_text(repaired_filter)
        for command in commands:
            run_checked(cluster, *shlex.split(command.replace("repaired.sieve", str(repair_path)))[1:], "--yes")
        preview = cluster.run_undo(to="filter:2", filter=repaired_filter, commit=False, override_later_filters=True)
        return f"{preview['changes']} emails stay discarded after {commands}" if preview["changes"] else None


run_reproduction(__doc__, reproduce, ("weak-last", "weak-first"))
