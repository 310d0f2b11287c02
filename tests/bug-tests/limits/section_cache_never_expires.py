#!/usr/bin/env python3
"""The spool file of a chunked download is never released while the session lives (LIM-6, docs/reference/resource-limits.md).

Trigger: 10 sessions each fetch the second chunk of a 20 MB attachment and then only send NOOP.
Expected: each file is released after 30 to 60 s without a request for that part.
Got: all files are still open after 100 s; they stay until the session ends or downloads another part in chunks.
Control: the sessions fetch the part without a partial range.
"""

import contextlib
import os
import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
from harness import Cluster, run_check

ADDRESS = "user@example.com"
SESSION_COUNT = 10
WAIT_SECONDS = 100


def list_spool_sizes(cluster):
    sizes = []
    for descriptor in Path(f"/proc/{cluster.frontend['pid']}/fd").iterdir():
        with contextlib.suppress(OSError):
            if "/spool/" in os.readlink(descriptor):
                sizes.append(descriptor.stat().st_size)
    return sizes


def check(arguments):
    content = (
        b'Subject: test\r\nContent-Type: multipart/mixed; boundary="b"\r\n\r\n--b\r\n\r\ntext\r\n--b\r\n'
        b"Content-Type: application/pdf\r\nContent-Transfer-Encoding: base64\r\n\r\n"
        + (b"QUJD" * 19 + b"\r\n") * 256_000
        + b"--b--\r\n"
    )
    with Cluster(arguments.base_port) as cluster:
        cluster.create_mailboxes([ADDRESS])
        sessions = [cluster.open_imap(ADDRESS) for _ in range(SESSION_COUNT)]
        sessions[0].append_email("INBOX", content)
        for session in sessions:
            session.require_ok("SELECT INBOX")
            session.require_ok("FETCH 1 BODY.PEEK[2]" + ("" if arguments.control else "<65536.65536>"))
        for elapsed_seconds in range(0, WAIT_SECONDS + 1, 20):
            time.sleep(20 if elapsed_seconds else 0)
            for session in sessions:
                session.require_ok("NOOP")
            sizes = list_spool_sizes(cluster)
            print(f"after {elapsed_seconds} s: {len(sizes)} spool files, {sum(sizes)} bytes", flush=True)
        return bool(sizes), f"{len(sizes)} spool files ({sum(sizes)} bytes) are open {WAIT_SECONDS} s after their last use"


run_check(check, 28400)
