#!/usr/bin/env python3
"""`lost-emails.txt` names only one recipient of a damaged email, although all of them have lost its content (design/replication).

Trigger:  one email of 600 KB goes to three mailboxes of one shard, which share its bytes. A disk damages these bytes on the only replica
          after the log has dropped them, and `cluster force-recover` salvages the shard.
Expected: `lost-emails.txt` lists each email that now reads `[Lost to disk damage]`.
Got:      it lists one of the three. No log line names the others either, so nobody restores them from the backup.
Control:  each mailbox gets the email in its own transaction, and each copy is damaged.
"""

import contextlib
import hashlib
import signal
import sys
import time

sys.dont_write_bytecode = True
from local_cluster import build_email, parse_fetch, run_reproduction, wait_until
from record_support import (LoggedCluster, deliver_email, force_recovery, get_data_directory, get_status, invert_bytes, log_progress,
                            wait_until_listening)

ADDRESSES = ["ann@example.org", "bob@example.org", "cat@example.org"]


def read_first_email(cluster: LoggedCluster, address: str) -> bytes:
    with contextlib.suppress(OSError, RuntimeError), contextlib.closing(cluster.open_imap(address)) as session:
        session.require_ok("EXAMINE INBOX")
        return parse_fetch(session.require_ok("FETCH 1 (BODY.PEEK[])").lines[0])["content"]
    return b""


def reproduce(options) -> str | None:
    with LoggedCluster(options.base_port, ("--set=storage.log_size=16MiB",), storage_node_count=1, shard_count=1, heap="384m") as cluster:
        cluster.create_mailboxes([*ADDRESSES, "filler@example.org"])
        content = build_email("contract", size_bytes=600_000)
        for recipients in [[address] for address in ADDRESSES] if options.control else [ADDRESSES]:
            deliver_email(cluster, recipients, content)
        for index in range(30):
            deliver_email(cluster, ["filler@example.org"], build_email(f"filler{index}", size_bytes=2_000_000))
        time.sleep(3)
        cluster.kill_nodes("storage1", signal_number=signal.SIGTERM)
        # The store keeps base64 text decoded.
        marker = hashlib.shake_128(b"contract").digest(200_000)[-32:]
        data_directory = get_data_directory(cluster, "storage1")
        for path in (data_directory / "shards").rglob("*.segment"):
            while (offset := path.read_bytes().find(marker)) >= 0:
                log_progress(f"damaging {path.name} at offset {offset}")
                invert_bytes(path, offset)
        cluster.start_node("storage1")
        wait_until_listening(cluster, "storage1")

        def is_out_of_service() -> bool:
            return any("damaged data is kept" in problem for problem in get_status(cluster)["problems"])

        # From feature level 5, the shard logs the placeholder by itself.
        wait_until(lambda: is_out_of_service() or any(data_directory.glob("shards/kept/*/lost-emails.txt")), 90, "the report of the damage")
        if is_out_of_service():
            force_recovery(cluster)
        emails = {address: wait_until(lambda: read_first_email(cluster, address), 60, "a fetch", 1) for address in ADDRESSES}
        damaged = [address for address in ADDRESSES if b"[Lost to disk damage]" in emails[address]]
        listed = [line for path in data_directory.rglob("lost-emails.txt") for line in path.read_text().splitlines()]
        if not damaged:
            raise RuntimeError("no email has a placeholder")
        log_progress(f"placeholders: {damaged}; lost-emails.txt: {listed}")
        omitted = [address for address in damaged if not any(address in line for line in listed)]
        return f"lost-emails.txt has {listed}, and omits the damaged emails of {omitted}" if omitted else None


run_reproduction(__doc__, reproduce)
