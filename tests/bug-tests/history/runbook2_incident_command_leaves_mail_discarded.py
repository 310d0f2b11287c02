#!/usr/bin/env python3
"""The undo command of an ended incident leaves the last misfiled mail discarded (runbook2-1).

Trigger: a filter version discards half of the mail, and the operator replaces it with `filter set` while mail flows.
`incident list` then prints `undo run --to filter:2 --filter repaired.sieve --until TIME`, which the script runs.
The control replaces TIME by `filter:3`.
Expected: the command repairs all mail that version 2 has discarded (docs/guide/incidents.md).
Got: TIME is when the coordinator accepted version 3. The shards activate it later, and what they discard until then stays discarded.
"""

import shlex
import sys
import threading
import time
import uuid
from concurrent.futures import ThreadPoolExecutor

sys.dont_write_bytecode = True
from local_cluster import LocalCluster, build_email, run_reproduction, wait_until
from smtp_sender import send_until_accepted
from tools_support import count_messages, start_cluster
from upgrade_traffic import ADDRESSES, FAULTY_FILTER, GOOD_FILTER
from vault_backup import run_checked

SENDER_COUNT = 16


def send_emails(cluster: LocalCluster, stop_event: threading.Event) -> int:
    """Returns the number of acknowledged emails. Every second one is an invoice."""
    email_count = 0
    while not stop_event.wait(0.02):
        identifier = uuid.uuid4().hex
        subject = f"{'Invoice' if email_count % 2 else 'Lunch'}-{identifier}"
        send_until_accepted(cluster.ports["frontend1"]["smtp"], "checker.example", f"{identifier[:8]}@{identifier[8:16]}.example",
                            ADDRESSES[int(identifier, 16) % len(ADDRESSES)], build_email(subject))
        email_count += 1
    return email_count


def reproduce(options) -> str | None:
    with start_cluster(LocalCluster(options.base_port, shard_count=8)) as cluster, ThreadPoolExecutor(SENDER_COUNT) as executor:
        cluster.create_mailboxes(ADDRESSES)
        cluster.set_filter(GOOD_FILTER)
        stop_event = threading.Event()
        senders = [executor.submit(send_emails, cluster, stop_event) for _ in range(SENDER_COUNT)]
        try:
            time.sleep(25)
            cluster.set_filter(FAULTY_FILTER)
            time.sleep(25)
            version = cluster.set_filter(GOOD_FILTER)
            incident = wait_until(lambda: next((item for item in cluster.call_api("GET", "/incidents")["incidents"] if item.get("until")), None),
                                  90, "an incident with `until`", 5)
        finally:
            stop_event.set()
        acknowledged_count = sum(sender.result() for sender in senders)
        (repair_path := cluster.directory / "repaired.sieve").write_text(GOOD_FILTER)
        command = incident["command"].replace(incident["until"], f"filter:{version}") if options.control else incident["command"]
        print(command)
        run_checked(cluster, *shlex.split(command.replace("repaired.sieve", str(repair_path)))[1:], "--yes")
        stored_count = sum(count_messages(cluster, address) - 1 for address in ADDRESSES)  # Each mailbox has one notice.
        if stored_count == acknowledged_count:
            return None
        return f"after `{command}` exited with 0, {acknowledged_count - stored_count} of {acknowledged_count} acknowledged emails are in no folder"


run_reproduction(__doc__, reproduce)
