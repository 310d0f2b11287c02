#!/usr/bin/env python3
"""One shard's retention budget blocks the undo of a mailbox on another shard, whose history is complete.

Trigger: no fault. Retention is 7 days and the budget is 4 MiB. A faulty filter discards an email for a mailbox. The users of
the other shard then expunge 10 MB, so only that shard's window shrinks. `--control` leaves the expunge out.

Expected: `undo run --to filter:N --mailbox ADDRESS` restores the email. Its shard is within the budget and retains it.

Got: "the history at filter:N has been reclaimed". The oldest point that the error names is after the delivery, so no undo
can restore the email, although `mailbox history` still lists the delivery.

The disks lack room during the wait, so that the budget can shorten a window to a minute. It needs root, for tmpfs.
"""

import sys
import time

sys.dont_write_bytecode = True
from horizon_support import TmpfsCluster, expunge_evenly, filter_by_shard
from local_cluster import build_email, run_reproduction

# The budget never shrinks a window below 60 s, and the horizon advances every 60 s.
WAIT_SECONDS = 135


def reproduce_bug(options) -> str | None:
    with TmpfsCluster(options.base_port, ("--set", "storage.retention_budget=4MiB"), shard_count=2) as cluster:
        addresses = [f"user{index}@example.com" for index in range(16)]
        cluster.create_mailboxes(addresses)
        addresses_by_shard = {cluster.call_api("GET", f"/mailboxes/{address}")["shard"]: address for address in addresses}
        recipient = addresses_by_shard[0]
        version = cluster.set_filter("discard;\n")
        outcome, reply = cluster.open_smtp().send_email([recipient], build_email("invoice"))[0]
        if outcome != "ok":
            raise RuntimeError(f"the delivery failed: {reply}")
        cluster.set_filter("keep;\n")
        expunge_evenly(cluster, filter_by_shard(cluster, addresses, 1), only_appends=options.control)
        with cluster.limit_disk_space():
            time.sleep(WAIT_SECONDS)
        repair_path = cluster.directory / "repair.sieve"
        repair_path.write_text("keep;\n")
        result = cluster.run_command("undo", "run", "--yes", "--to", f"filter:{version}", "--mailbox", recipient, "--filter", repair_path)
        verbs = [verb["verb"] for verb in cluster.call_api("GET", f"/mailboxes/{recipient}/history")["verbs"]]
        subjects = [message["subject"] for message in cluster.open_imap(recipient).list_messages("INBOX")]
        print(f"exit status {result.returncode}; history of {recipient}: {verbs}; INBOX: {subjects}")
        if "invoice" in subjects:
            return None
        if "reclaimed" not in result.stderr or "Deliver" not in verbs:
            raise RuntimeError(f"unexpected result of `undo run`: {result.stderr}")
        return f"the shard retains the delivery, but the scoped undo is refused: {result.stderr.strip()}"


if __name__ == "__main__":
    run_reproduction(__doc__, reproduce_bug)
