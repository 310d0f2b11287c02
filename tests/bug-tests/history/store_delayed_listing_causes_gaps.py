#!/usr/bin/env python3
"""If the store lists new objects a few seconds late, the audit abandons the run, and no checkpoint of the next one ever finishes (store-5).

Trigger:  the S3 server serves an object as soon as it is written, but lists it only 4 s later. One email arrives per second, for 90 s.
          With --control, listings are immediate.
Expected: the backup has no gap.
"""

import sys
import time

sys.dont_write_bytecode = True
from assumptions_servers import S3Mock, start_backup_cluster
from local_cluster import run_reproduction
from store_support import keep_logs
from vault_backup import create_backup, deliver_email

ADDRESSES = [f"user{index}@example.com" for index in range(8)]
LISTING_DELAY_SECONDS = 4
DURATION_SECONDS = 90


class DelayedListing(dict):
    """Iteration, which only listings use, omits the keys that are younger than `delay_seconds`."""

    def __init__(self, delay_seconds: float) -> None:
        super().__init__()
        self.delay_seconds = delay_seconds
        self.times_by_key: dict[str, float] = {}

    def __setitem__(self, key: str, content: bytes) -> None:
        self.times_by_key.setdefault(key, time.monotonic())
        super().__setitem__(key, content)

    def __iter__(self):
        return iter([key for key in list(self.keys()) if self.times_by_key[key] <= time.monotonic() - self.delay_seconds])


def reproduce(options) -> str | None:
    with S3Mock(options.base_port) as server:
        server.objects = DelayedListing(0)
        with start_backup_cluster(options.base_port) as cluster, keep_logs(cluster):
            cluster.create_mailboxes(ADDRESSES)
            create_backup(cluster)
            server.objects.delay_seconds = 0 if options.control else LISTING_DELAY_SECONDS
            for index in range(DURATION_SECONDS):
                deliver_email(cluster, ADDRESSES[index % len(ADDRESSES)], f"email{index}")
                time.sleep(1)
            server.objects.delay_seconds = 0
            create_backup(cluster)
            status = cluster.call_api("GET", "/backup")
            run_count = sum(len({key.partition("_")[0] for key in server.objects if f"/shard-{shard}/runs/" in key}) for shard in range(2))
            return f"2 shards have {run_count} runs, and `backup status` gives {status}" if status["gaps"] else None


run_reproduction(__doc__, reproduce)
