#!/usr/bin/env python3
"""An undo with `--domain` reports a mailbox deletion as cancelled, although the mailbox's shard has reclaimed it (UND-2, UND-10).

Trigger: no fault. Retention is 2 minutes and the budget is 4 MiB. An expunge of 10 MB shortens the window of shard 0, and the
operator then deletes the domain's only mailbox there. An undo of a domain on shard 1, to a point that shard 0 lacks, holds the
horizon of shard 1 until that of shard 0 has passed the deletion. `--control` leaves the expunge and that undo out.

Expected: `undo run --to SNAPSHOT --domain DOMAIN --cancel-operation ID` restores the mailbox, or is refused.

Got: it commits and exits with 0, `operation list` shows the deletion as cancelled, and the mailbox does not exist.

The disks lack room during the wait, so that the budget can shorten a window to a minute. It needs root, for tmpfs.
"""

import itertools
import json
import sys

sys.dont_write_bytecode = True
from horizon_support import TmpfsCluster, expunge_evenly, filter_by_shard
from local_cluster import AdminError, LocalCluster, build_email, run_reproduction, wait_until

HORIZON_TIMEOUT_SECONDS = 180


def create_mailboxes(cluster: LocalCluster, domain: str) -> list[str]:
    """Creates mailboxes of `domain` until one is on shard 0, and returns their addresses in that order."""
    addresses = []
    while not addresses or cluster.call_api("GET", f"/mailboxes/{addresses[-1]}")["shard"] != 0:
        addresses.append(f"user0x{len(addresses)}@{domain}")
        cluster.create_mailboxes(addresses[-1:])
    return addresses


def has_history(cluster: LocalCluster, address: str) -> bool:
    return bool(cluster.call_api("GET", f"/mailboxes/{address}/history")["verbs"])


def append_email(cluster: LocalCluster, address: str) -> None:
    cluster.open_imap(address).require_ok("APPEND INBOX", build_email("invoice"))


def reproduce_bug(options) -> str | None:
    cluster_options = ("--retention", "2m", "--set", "storage.retention_budget=4MiB")
    with TmpfsCluster(options.base_port, cluster_options, shard_count=2) as cluster:
        colleague_address, *_, deleted_address = create_mailboxes(cluster, "example.com")
        other_addresses = [create_mailboxes(cluster, domain)[-1] for domain in ("example.org", "example.net")]
        other_address = other_addresses[0]
        # An open undo of a domain holds a whole shard, unlike one of a mailbox.
        for index in itertools.count():
            holding_domain = f"domain{index}.example"
            cluster.create_mailboxes([f"user@{holding_domain}"])
            if filter_by_shard(cluster, [f"user@{holding_domain}"], 1):
                break
            other_addresses.append(f"user@{holding_domain}")
        cluster.call_api("POST", "/snapshots", {"name": "start"})
        append_email(cluster, deleted_address)
        append_email(cluster, colleague_address)
        if not options.control:
            expunge_evenly(cluster, other_addresses)
            with cluster.limit_disk_space():
                wait_until(lambda: not has_history(cluster, deleted_address), HORIZON_TIMEOUT_SECONDS, "the budget to move the horizon", 1)
        cluster.call_api("POST", "/snapshots", {"name": "before"})
        operation_id = cluster.call_api("DELETE", f"/mailboxes/{deleted_address}")["operation_id"]
        if not options.control:
            append_email(cluster, other_address)
            undo_id = cluster.call_api("POST", "/undo/rewind", {"to": "snapshot:start", "domains": [holding_domain]})["id"]
            cluster.wait_for_undo(undo_id)
            wait_until(lambda: not has_history(cluster, other_address), HORIZON_TIMEOUT_SECONDS, "the horizon to pass the deletion", 1)
            for step, body in (("repair", {"filter": "keep;"}), ("replay", {}), ("commit", {})):
                cluster.call_api("POST", f"/undo/{step}?id={undo_id}", body)
                cluster.wait_for_undo(undo_id)
            if not has_history(cluster, colleague_address):
                raise RuntimeError("the trigger was not met: shard 1 has reclaimed its history too")
        result = cluster.run_command("undo", "run", "--yes", "--to", "snapshot:before", "--domain", "example.com",
                                     "--cancel-operation", operation_id)
        print(f"exit status {result.returncode}\n{result.stdout}{result.stderr}")
        print(cluster.run_command("operation", "list").stdout)
        if result.returncode != 0:
            if options.control or "reclaimed" not in result.stdout + result.stderr:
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
