#!/usr/bin/env python3
"""`undo report --unchanged` takes over twice as long as the undo's replay (full-3).

Trigger: 1,000 mailboxes on 12 shards have 100 misfiled emails each. Both durations are the shortest of three runs.
Expected: the listing takes at most twice the replay's time. Control: no emails are misfiled.
"""

import json
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import quote

sys.dont_write_bytecode = True
from harness import Cluster, SetupError, run_check

ADDRESSES = [f"user{index}@example.com" for index in range(1000)]
RECIPIENT_COUNT = 100
RUN_COUNT = 3


def call_undo(cluster, method, path, body=None):
    status, response = cluster.call_admin(method, f"/api/v1/undo{path}", body)
    if status >= 300:
        raise SetupError(f"{method} /undo{path} returned {status}: {response[:300]!r}")
    return json.loads(response)


def deliver_emails(cluster, recipients, email_count):
    for index in range(email_count):
        content = f"Message-ID: <{index}@example.net>\r\nSubject: a\r\n\r\nbody\r\n".encode()
        while not cluster.send_email(recipients, content).startswith("250"):
            time.sleep(0.5)


def measure_replay_seconds(cluster, run_index):
    call_undo(cluster, "POST", "/repair", {"filter": f"keep; # revision {run_index}"})
    while call_undo(cluster, "GET", "?wait_ms=20")["running"]:
        pass
    start_time = time.monotonic()
    call_undo(cluster, "POST", "/replay", {})
    while call_undo(cluster, "GET", "?wait_ms=20")["state"] != "replayed":
        pass
    return time.monotonic() - start_time


def measure_listing_seconds(cluster):
    start_time = time.monotonic()
    page = call_undo(cluster, "GET", "/unchanged")["next_page"]
    while page:
        page = call_undo(cluster, "GET", f"/unchanged?page={quote(page)}")["next_page"]
    return time.monotonic() - start_time


def check(arguments):
    with Cluster(arguments.base_port, shard_count=12) as cluster, ThreadPoolExecutor(4) as executor:
        # One hash serves all mailboxes, whose passwords are not used.
        mailboxes = [{"address": address, "password": "{SHA256}" + "A" * 43 + "="} for address in ADDRESSES]
        if cluster.call_admin("POST", "/api/v1/mailboxes", {"mailboxes": mailboxes})[0] != 200:
            raise SetupError("POST /mailboxes failed")
        version = cluster.set_filter('require "fileinto"; fileinto "Junk";')
        groups = [ADDRESSES[start:start + RECIPIENT_COUNT] for start in range(0, len(ADDRESSES), RECIPIENT_COUNT)]
        list(executor.map(lambda group: deliver_emails(cluster, group, 0 if arguments.control else 100), groups))
        call_undo(cluster, "POST", "/rewind", {"to": f"filter:{version}"})
        runs = [(measure_replay_seconds(cluster, index), measure_listing_seconds(cluster)) for index in range(RUN_COUNT)]
        replay_seconds, listing_seconds = map(min, zip(*runs))
        return listing_seconds > 2 * replay_seconds, f"the listing took {listing_seconds:.2f} s, and the replay {replay_seconds:.2f} s"


run_check(check, 28500)
