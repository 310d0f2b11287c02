#!/usr/bin/env python3
"""An incident takes the filter that ended it for its cause, so its command repairs nothing (runbook2-8).

Trigger: a scanner begins to mark half of the mail, which the filter discards. After 5 minutes `incident list` reports that. The operator
stops the damage with `filter set`, and lists the incident again. The control sets no filter.
A restart with a later clock makes the site filter an hour old, which needs libfaketime.
Expected: the command rewinds to before the first discarded email (docs/guide/incidents.md).
Got: the cause is now "filter version 2 was activated", and the command has `--to filter:2`, which follows every discarded email.
"""

import contextlib
import shlex
import signal
import sys
import time

sys.dont_write_bytecode = True
from local_cluster import LocalCluster, run_reproduction, wait_until
from tools_support import start_cluster
from upgrade_traffic import ADDRESSES, GOOD_FILTER, send_traffic
from vault_backup import run_checked

SITE_FILTER = 'if allof (exists "X-Spam", header :contains "Subject" "Invoice") { discard; }\n'
SPAM_FIELD = "X-Spam: Yes\r\n"

FILTER_AGE_SECONDS = 3600
BASELINE_SECONDS = 60
FAULT_SECONDS = 320


def send_traffic_with_retries(cluster: LocalCluster, duration_seconds: float, fields: str = "") -> None:
    deadline = time.monotonic() + duration_seconds
    while (remaining_seconds := deadline - time.monotonic()) > 0:
        with contextlib.suppress(OSError):
            send_traffic(cluster, remaining_seconds, fields)
        time.sleep(0.2)


def list_commands(cluster: LocalCluster) -> list[str]:
    incidents = cluster.call_api("GET", "/incidents")["incidents"]
    print([(incident["start"], incident["end"], incident["cause"], incident["command"]) for incident in incidents])
    return [incident["command"] for incident in incidents]


def reproduce(options) -> str | None:
    with start_cluster(LocalCluster(options.base_port, storage_node_count=1, shard_count=2, uses_fake_clocks=True)) as cluster:
        cluster.create_mailboxes(ADDRESSES)
        cluster.set_filter(SITE_FILTER)
        cluster.kill_nodes("storage1", signal_number=signal.SIGTERM)
        cluster.set_clock_offset("storage1", FILTER_AGE_SECONDS)
        cluster.start_node("storage1")
        cluster.wait_until_healthy()
        send_traffic_with_retries(cluster, BASELINE_SECONDS)
        send_traffic_with_retries(cluster, FAULT_SECONDS, SPAM_FIELD)
        wait_until(lambda: list_commands(cluster), 10, "an incident", 5)
        if not options.control:
            cluster.set_filter(GOOD_FILTER)
        send_traffic_with_retries(cluster, 20, SPAM_FIELD)
        commands = list_commands(cluster)
        (repair_path := cluster.directory / "repaired.sieve").write_text(GOOD_FILTER)
        for command in commands:
            run_checked(cluster, *shlex.split(command.replace("repaired.sieve", str(repair_path)))[1:], "--yes")
        preview = cluster.run_undo(to="filter:1", filter=GOOD_FILTER, commit=False, override_later_filters=True)
        return f"{preview['changes']} emails stay discarded after {commands}" if preview["changes"] else None


run_reproduction(__doc__, reproduce)
