#!/usr/bin/env python3
"""Open undos of single mailboxes fill the storage node's heap, because no budget counts their tries (swift-1).

Trigger: each user sets 23 keywords on different subsets of 900 misfiled emails. Each mailbox then gets a preview of its own
repair, whose filter differs in a comment. In the control all filters are equal, so the undos share one `FamilyTrie`.
Expected: "Up to 200 can be open" (docs/guide/undo.md), and the node keeps serving.
Got: each distinct repair retains a trie of 8,192 nodes outside the undo's memory budget, and with 512 MiB about the 30th preview hangs.
"""

import random
from concurrent.futures import ThreadPoolExecutor

from local_cluster import AdminError, LocalCluster, build_email, format_number_set, run_reproduction

ADDRESSES = [f"user{index}@example.org" for index in range(36)]
EMAIL_COUNT = 900
KEYWORD_COUNT = 23
PREVIEW_TIMEOUT_SECONDS = 30


def deliver_email(cluster: LocalCluster, index: int) -> None:
    recipients = ADDRESSES
    while recipients:
        connection = cluster.open_smtp()
        results = connection.send_email(recipients, build_email(f"email{index}"))
        connection.close()
        recipients = [address for address, (outcome, _) in zip(recipients, results) if outcome != "ok"]


def set_keywords(cluster: LocalCluster, address: str) -> None:
    generator = random.Random(address)
    session = cluster.open_imap(address)
    session.require_ok("SELECT Junk")
    for index in range(KEYWORD_COUNT):
        uids = [uid for uid in range(1, EMAIL_COUNT + 1) if generator.random() < (0.5 if index < 10 else 1)]
        session.require_ok(f"UID STORE {format_number_set(uids)} +FLAGS.SILENT (tag{index})")
    session.close()


def reproduce(options) -> str | None:
    with LocalCluster(options.base_port, storage_node_count=1, shard_count=1) as cluster, ThreadPoolExecutor(4) as pool:
        cluster.create_mailboxes(ADDRESSES)
        version = cluster.set_filter('require "fileinto"; fileinto "Junk";')
        list(pool.map(lambda index: deliver_email(cluster, index), range(EMAIL_COUNT)))
        list(pool.map(lambda address: set_keywords(cluster, address), ADDRESSES))
        for index, address in enumerate(ADDRESSES):
            source = "keep;" if options.control else f"keep; # {address}"
            request = {"to": f"filter:{version}", "mailboxes": [address], "filter": source, "commit": False}
            try:
                undo_id = cluster.call_api("POST", "/undo/run", request, timeout_seconds=PREVIEW_TIMEOUT_SECONDS)["id"]
                status = cluster.wait_for_undo(undo_id, PREVIEW_TIMEOUT_SECONDS)
            except (AdminError, TimeoutError) as error:
                has_failed = "OutOfMemoryError" in (cluster.directory / "logs" / "storage1.log").read_text()
                return f"preview {index + 1} does not finish (OutOfMemoryError in the log: {has_failed}): {error}"
            print(f"{undo_id}: {status['state']}, {status['changes']} changes", flush=True)
    return None


if __name__ == "__main__":
    run_reproduction(__doc__, reproduce)
