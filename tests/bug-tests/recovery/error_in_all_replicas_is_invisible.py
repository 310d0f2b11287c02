#!/usr/bin/env python3
"""An error that all replicas share, and that their checksums do not show, is served.

Trigger:  all three nodes get the same change to a stored body, which keeps its CRC-32C. It stands for a defect that wrote
          the wrong bytes everywhere. With --control, nothing is changed.
Expected: FETCH omits that email, sends the next one and ends with NO [CORRUPTION]. The shard still accepts mail.
Got:      the changed body is served.
"""

import argparse
import imaplib
import os
import sys

sys.dont_write_bytecode = True
from cluster_harness import Cluster, find_bytes, run_main, wait_until

ADDRESS = "user@example.org"
CRC32C_POLYNOMIAL = bytes([0xF1, 0x76, 0xEC, 0x05, 0x01])
INTACT_EMAIL = b"Subject: second\r\n\r\ntext\r\n"


def append_intact_email(cluster: Cluster) -> bool:
    try:
        with cluster.open_session(ADDRESS) as session:
            return session.append("INBOX", None, None, INTACT_EMAIL)[0] == "OK"
    except (OSError, imaplib.IMAP4.error):
        return False


def run_scenario(arguments: argparse.Namespace) -> str | None:
    with Cluster(arguments.base_port) as cluster:
        cluster.start_cluster()
        cluster.create_mailboxes([ADDRESS])
        # Random bytes are stored uncompressed.
        lines = [os.urandom(900).translate(bytes.maketrans(b"\x00\r\n", b"xyz")) for _ in range(25)]
        with cluster.open_session(ADDRESS, login_timeout=30) as session:
            session.append("INBOX", None, None, b"Subject: first\r\n\r\n" + b"\r\n".join(lines) + b"\r\n")
        needle = lines[20][:40]
        for number in (1, 2, 3):
            wait_until(lambda: find_bytes(cluster.get_data_directory(number), "*.segment", needle), 20, "the body")
        for number in (1, 2, 3):
            cluster.stop_node(number)
        for number in (1, 2, 3):
            if not arguments.control:
                path, offset = find_bytes(cluster.get_data_directory(number) / "shards", "*.segment", needle)
                with path.open("r+b") as file:
                    file.seek(offset)
                    file.write(bytes(left ^ right for left, right in zip(needle, CRC32C_POLYNOMIAL)))
            cluster.start_node(number)
        wait_until(lambda: append_intact_email(cluster), 60, "an APPEND after the restart")
        with cluster.open_session(ADDRESS, login_timeout=30) as session:
            session.select("INBOX", readonly=True)
            result, data = session.fetch("1:2", "(BODY.PEEK[])")
            responses = data if result == "OK" else session.response("FETCH")[1]
        emails = [response[1] for response in responses if isinstance(response, tuple)]
        if result == "OK":
            return None if needle in emails[0] else "a changed body is served"
        is_expected = not arguments.control and b"[CORRUPTION]" in data[0] and emails == [INTACT_EMAIL]
        return None if is_expected else f"FETCH sent {len(emails)} emails, and ended with {data}"


if __name__ == "__main__":
    run_main(run_scenario, __doc__, 22600)
