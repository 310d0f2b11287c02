#!/usr/bin/env python3
"""An error that all replicas share, and that their checksums do not show, is served (the rest of known item L5).

Trigger:  all three nodes get the same change to a stored body, which keeps its CRC-32C. It stands for a defect that wrote
          the wrong bytes everywhere. With --control, nothing is changed.
Expected: the original body is served, or none.
Got:      the changed body is served.
"""

import argparse
import os
import sys

sys.dont_write_bytecode = True
from cluster_harness import Cluster, find_bytes, run_main, wait_until

ADDRESS = "user@example.org"
CRC32C_POLYNOMIAL = bytes([0xF1, 0x76, 0xEC, 0x05, 0x01])


def run_scenario(arguments: argparse.Namespace) -> str | None:
    with Cluster(arguments.base_port) as cluster:
        cluster.start_cluster()
        cluster.create_mailboxes([ADDRESS])
        # Random bytes are stored uncompressed.
        lines = [os.urandom(900).translate(bytes.maketrans(b"\x00\r\n", b"xyz")) for _ in range(25)]
        with cluster.open_session(ADDRESS) as session:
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
        cluster.read_inbox(ADDRESS)
        with cluster.open_session(ADDRESS) as session:
            session.select("INBOX", readonly=True)
            result, data = session.fetch("1", "(BODY.PEEK[])")
        return "a changed body is served" if result == "OK" and needle not in data[0][1] else None


if __name__ == "__main__":
    run_main(run_scenario, __doc__, 22600)
