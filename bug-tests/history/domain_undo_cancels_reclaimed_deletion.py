#!/usr/bin/env python3
"""An undo with `--domain` reports a mailbox deletion as cancelled, although the mailbox's shard has reclaimed it (UND-2, UND-10).

Trigger: no fault. Retention is 10 minutes and the budget is 4 MiB. The operator deletes a mailbox. A user of another domain on
the same shard expunges 10 MB, so that shard's horizon passes the deletion. The domain has a second mailbox on the other
shard. `--control` leaves the expunge out.

Expected: `undo run --to SNAPSHOT --domain DOMAIN --cancel-operation ID` restores the mailbox, or is refused.

Got: it commits and exits with 0, `operation list` shows the deletion as cancelled, and the mailbox does not exist.
"""

import json
import sys
import time

sys.dont_write_bytecode = True
from local_cluster import AdminError, LocalCluster, build_email, run_reproduction

# The budget never shrinks a window below 60 s, and the horizon advances every 6 s.
WAIT_SECONDS = 85


def reproduce_bug(options) -> str | None:
    cluster_options = ("--retention", "10m", "--set", "storage.retention_budget=4MiB")
    with LocalCluster(options.base_port, cluster_options, shard_count=2) as cluster:
        def find_address(domain: str, shard: int) -> str:
            for index in range(64):
                address = f"user{shard}x{index}@{domain}"
                cluster.create_mailboxes([address])
                if cluster.call_api("GET", f"/mailboxes/{address}")["shard"] == shard:
                    return address
            raise RuntimeError(f"no address of {domain} is on shard {shard}")

        # The domain must keep no mailbox on shard 0, so the loop deletes each one that is placed there.
        deleted_address = find_address("example.com", 0)
        while True:
            address = f"colleague{time.monotonic_ns()}@example.com"
            cluster.create_mailboxes([address])
            if cluster.call_api("GET", f"/mailboxes/{address}")["shard"] == 1:
                break
            cluster.call_api("DELETE", f"/mailboxes/{address}")
        other_address = find_address("example.org", 0)
        outcome, reply = cluster.open_smtp().send_email([deleted_address], build_email("invoice"))[0]
        if outcome != "ok":
            raise RuntimeError(f"the delivery failed: {reply}")
        cluster.call_api("POST", "/snapshots", {"name": "before"})
        operation_id = cluster.call_api("DELETE", f"/mailboxes/{deleted_address}")["operation_id"]
        session = cluster.open_imap(other_address)
        for index in range(10):
            session.require_ok("APPEND Trash (\\Deleted)", build_email(f"large{index}", size_bytes=1_000_000))
        if not options.control:
            session.require_ok("SELECT Trash")
            session.require_ok("EXPUNGE")
        time.sleep(WAIT_SECONDS)
        result = cluster.run_command("undo", "run", "--yes", "--to", "snapshot:before", "--domain", "example.com",
                                     "--cancel-operation", operation_id)
        print(f"exit status {result.returncode}\n{result.stdout}{result.stderr}")
        print(cluster.run_command("operation", "list").stdout)
        if result.returncode != 0:
            if "reclaimed" not in result.stdout + result.stderr:
                raise RuntimeError(f"unexpected result of `undo run`: {result.stderr}")
            return None
        try:
            mailbox = cluster.call_api("GET", f"/mailboxes/{deleted_address}")
        except AdminError as error:
            return f"`undo run` cancelled {operation_id} and exited with 0, but {deleted_address} is missing: {error}"
        print(json.dumps(mailbox))
        return None


if __name__ == "__main__":
    run_reproduction(__doc__, reproduce_bug)
