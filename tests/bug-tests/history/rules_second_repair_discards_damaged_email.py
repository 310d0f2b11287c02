#!/usr/bin/env python3
"""A repair discards an email on damaged bytes, if an earlier undo had restored it from a discard (L5; STO-1, STO-2).

Trigger: a faulty filter discards an email, and an undo restores it to INBOX. Its stored body then changes on every replica, here one,
in a way that keeps its CRC-32C. A second repair discards mail that lacks the changed word.
Control: the faulty filter files the email into Junk.
Expected: the email stays in INBOX, with the reason `damaged`. Got: the second undo removes it.
"""

import argparse
import os
import signal
import sys

sys.dont_write_bytecode = True
from limit_support import find_in_segments
from local_cluster import run_reproduction, wait_until
from quorum_support import deliver_with_retries
from rules_support import Mailbox, create_cluster, create_snapshot

CRC32C_POLYNOMIAL = bytes([0xF1, 0x76, 0xEC, 0x05, 0x01])
WORD = b"contract"


def reproduce_bug(options: argparse.Namespace) -> str | None:
    with create_cluster(options.base_port) as cluster:
        mailbox = Mailbox(cluster)
        point = create_snapshot(cluster)
        cluster.set_filter('require "fileinto"; fileinto "Junk";' if options.control else "discard;")
        # Random bytes are stored uncompressed.
        lines = [os.urandom(900).translate(bytes.maketrans(b"\x00\r\n.", b"wxyz")) for _ in range(25)]
        lines[20] += WORD
        deliver_with_retries(cluster, mailbox.address, b"Subject: first\r\n\r\n" + b"\r\n".join(lines) + b"\r\n")
        mailbox.commit_undo(point, filter="keep;")
        wait_until(lambda: find_in_segments(cluster, "storage1", WORD), 20, "the body")
        cluster.kill_nodes("storage1", signal_number=signal.SIGTERM)
        path, offset = find_in_segments(cluster, "storage1", WORD)
        with path.open("r+b") as file:
            file.seek(offset)
            file.write(bytes(left ^ right for left, right in zip(WORD, CRC32C_POLYNOMIAL)))
        cluster.start_node("storage1")
        cluster.wait_until_healthy()
        undo_id = mailbox.commit_undo(point, filter=f'require "body"; if not body :raw :contains "{WORD.decode()}" {{ discard; }}')
        changes = cluster.call_api("GET", f"/undo/report?id={undo_id}&mailbox={mailbox.address}")["changes"]
        if changes:
            return f"the second undo made the changes {[(change['change'], change['from_folder'], change['reason']) for change in changes]}"
    return None


if __name__ == "__main__":
    run_reproduction(__doc__, reproduce_bug)
