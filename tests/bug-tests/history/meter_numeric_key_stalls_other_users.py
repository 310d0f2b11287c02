#!/usr/bin/env python3
"""One user's script occupies all request threads, because `:is` with `i;ascii-numeric` counts no step for the key's digits.

The script has one `header :is` test with a key of 190,000 zeros. The user receives emails with 7,000 fields of that name
on 8 connections for 20 s, while two other users receive and fetch mail.

Expected: the other users' requests succeed within 1 s.
With `--control`, the test has the default comparator.
"""

import sys
import threading
import time
import uuid

sys.dont_write_bytecode = True
from local_cluster import run_reproduction
from meter_support import LoggedCluster
from stress_support import ServiceProbe, deliver_email, install_scripts, wait_for_idle_nodes

ADDRESS = "user@example.org"
OTHER_ADDRESSES = ["other1@example.org", "other2@example.org"]
SOURCE = 'require "comparator-i;ascii-numeric";\nif header :comparator "%s" :is "a" "' + "0" * 190_000 + '" { discard; }\n'


def build_field_email(field_count: int) -> bytes:
    header = f"Subject: fields\r\nMessage-ID: <{uuid.uuid4().hex}@checker.example>\r\n" + "a:1\r\n" * field_count
    return (header + "\r\n" + ("x" * 78 + "\r\n") * 1950).encode()


def reproduce(options) -> str | None:
    with LoggedCluster(options.base_port) as cluster:
        cluster.create_mailboxes([ADDRESS, *OTHER_ADDRESSES])
        if refusal := install_scripts(cluster, ADDRESS, {"rules": SOURCE % ("i;ascii-casemap" if options.control else "i;ascii-numeric")}):
            print(f"refused: {refusal}")
            return None
        deliver_email(cluster, ADDRESS, build_field_email(1))
        wait_for_idle_nodes(cluster, 10)

        def send_emails() -> None:
            while time.monotonic() < deadline:
                deliver_email(cluster, ADDRESS, build_field_email(7000))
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
        is_delayed = any(sample[1] >= start_time and sample[2] > 1 for sample in probe.samples)
        return f"other users: {summary}" if is_delayed or probe.list_failures(start_time) else None


run_reproduction(__doc__, reproduce)
