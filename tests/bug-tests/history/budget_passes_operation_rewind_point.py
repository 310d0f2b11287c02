#!/usr/bin/env python3
"""The retention budget makes a purge of the last 24 hours impossible to cancel from its listed rewind point.

Trigger: the budget is 4 MiB. Mail arrives steadily, and the operator purges 10 MB by mistake. 72 s later the operator runs
the command of docs/guide/undo.md: `undo run --to REWIND_POINT --cancel-operation ID`, with the values of `operation list`.
The control has a budget of 1 GiB.
Expected: the purged mail returns, because the budget never takes the horizon past a purge of the last 24 hours.
Got: the horizon stops at the shard's first verb of the purge. The rewind point is the coordinator's earlier time, so it is
refused as reclaimed, and the oldest possible point is refused because the purge precedes it.

The disks lack room during the wait, so that the budget can shorten a window to a minute. It needs root, for tmpfs.
"""

import argparse
import re
import sys
import time

sys.dont_write_bytecode = True
from horizon_support import TmpfsCluster
from local_cluster import LocalCluster, build_email, run_reproduction

ADDRESS = "user@example.com"
OTHER_ADDRESS = "other@example.com"
EMAIL_COUNT = 10
# The budget never shrinks a window below 60 s, and with 10 minutes of retention the horizon advances every 6 s.
WAIT_SECONDS = 72


def deliver_emails(cluster: LocalCluster, prefix: str) -> None:
    smtp = cluster.open_smtp()
    for index in range(30):
        smtp.send_email([OTHER_ADDRESS], build_email(f"{prefix}{index}"))
        time.sleep(0.1)


def reproduce_bug(options: argparse.Namespace) -> str | None:
    budget = "1GiB" if options.control else "4MiB"
    settings = ("--set", f"storage.retention_budget={budget}", "--set", "storage.retention=10m")
    with TmpfsCluster(options.base_port, settings, shard_count=1) as cluster:
        cluster.create_mailboxes([ADDRESS, OTHER_ADDRESS])
        session = cluster.open_imap(ADDRESS)
        for index in range(EMAIL_COUNT):
            session.require_ok("APPEND Archive", build_email(f"large{index}", size_bytes=1_000_000))
        deliver_emails(cluster, "before")
        cluster.call_api("POST", "/purges", {"folder": "Archive", "older_than": "0s"})
        deliver_emails(cluster, "after")
        with cluster.limit_disk_space():
            time.sleep(WAIT_SECONDS)
        listing = cluster.run_command("operation", "list").stdout
        print(listing)
        operation_id, rewind_point = re.findall(r"^(op\d+) .* (\S+Z) +- +-$", listing, re.M)[0]
        errors = []
        for _ in range(2):
            result = cluster.run_command("undo", "run", "--yes", "--to", rewind_point, "--cancel-operation", operation_id)
            if result.returncode == 0:
                break
            errors.append(f"--to {rewind_point}: {result.stderr.strip()}")
            if match := re.search(r"oldest possible.*?(\d{4}-\S+Z)", result.stderr + result.stdout):
                rewind_point = match[1]
        if errors and "oldest possible" not in errors[0]:
            raise RuntimeError(f"unexpected result of `undo run`: {errors}")
        message_count = len(cluster.open_imap(ADDRESS).list_messages("Archive"))
        if errors or message_count != EMAIL_COUNT:
            return f"{message_count} of {EMAIL_COUNT} purged messages have returned: {errors}"
        return None


if __name__ == "__main__":
    run_reproduction(__doc__, reproduce_bug)
