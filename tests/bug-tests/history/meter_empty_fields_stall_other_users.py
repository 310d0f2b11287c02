#!/usr/bin/env python3
"""A sender occupies all request threads through the site filter, because an empty value counts no step per `:matches` key.

The site filter has one list of 8,000 subject patterns. A sender sends emails of 190 KB with 19,000 empty Subject fields to one
mailbox on 8 connections for 20 s, while two other users receive and fetch mail.

Expected: the other users' requests succeed within 0.5 s.
With `--control`, each field has a value of one byte, so the same comparisons are counted.
"""

import sys
import threading
import time
import uuid

sys.dont_write_bytecode = True
from local_cluster import run_reproduction
from meter_support import LoggedCluster
from stress_support import ServiceProbe, deliver_email, wait_for_idle_nodes

ADDRESS = "user@example.org"
OTHER_ADDRESSES = ["other1@example.org", "other2@example.org"]
SOURCE = 'if header :matches "Subject" [' + ",".join(f'"*offer {index} *now"' for index in range(8000)) + "] { discard; }\n"


def build_field_email(field: str, field_count: int) -> bytes:
    header = f"Subject: fields\r\nMessage-ID: <{uuid.uuid4().hex}@checker.example>\r\n" + field * field_count
    return (header + "\r\n" + "text\r\n").encode()


def reproduce(options) -> str | None:
    with LoggedCluster(options.base_port) as cluster:
        cluster.create_mailboxes([ADDRESS, *OTHER_ADDRESSES])
        cluster.set_filter(SOURCE)
        field = "Subject:x\r\n" if options.control else "Subject:\r\n"
        deliver_email(cluster, ADDRESS, build_field_email(field, 1))
        wait_for_idle_nodes(cluster, 10)

        def send_emails() -> None:
            while time.monotonic() < deadline:
                deliver_email(cluster, ADDRESS, build_field_email(field, 190_000 // len(field)))
                time.sleep(0.2)

        with ServiceProbe(cluster, OTHER_ADDRESSES) as probe:
            time.sleep(4)
            print(f"before: {probe.format_summary()}")
            start_time = time.monotonic()
            deadline = start_time + 20
            threads = [threading.Thread(target=send_emails) for _ in range(8)]
            for thread in threads:
                thread.start()
            for thread in threads:
                thread.join()
        summary = probe.format_summary(start_time)
        print(f"during: {summary}")
        print(f"`cluster status` names the mailbox: {ADDRESS in cluster.run_command('cluster', 'status').stdout}")
        is_delayed = any(sample[1] >= start_time and sample[2] > 0.5 for sample in probe.samples)
        return f"other users: {summary}" if is_delayed or probe.list_failures(start_time) else None


run_reproduction(__doc__, reproduce)
