#!/usr/bin/env python3
"""FETCH BODYSTRUCTURE of one outside sender's email freezes IMAP for other users of the front-end.

Trigger: a 45 MB email has 98 nested multiparts whose boundaries share a prefix of 68 bytes, and body lines that start
with that prefix. Six sessions of two recipients fetch its BODYSTRUCTURE on a front-end with 4 processors, while a
third user sends NOOP. The control's body lines start with another byte.
Expected (LIM-4, LIM-5): the third user's NOOP is answered within 2 s.
Got: it waits until a parse has ended.
"""

import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor

sys.dont_write_bytecode = True
from harness import Cluster, build_email, run_script

RECIPIENTS = ("ann@example.com", "bob@example.com")
OTHER_MAILBOX = "carol@example.com"
PREFIX = "b" * 68
SESSIONS_PER_RECIPIENT = 3
MAX_LATENCY_SECONDS = 2


def check_behaviour(cluster: Cluster, control: bool) -> str | None:
    cluster.create_mailboxes(*RECIPIENTS, OTHER_MAILBOX)
    nesting = "".join(
        f"--{PREFIX}{level:02}\r\nContent-Type: multipart/mixed; boundary={PREFIX}{level + 1:02}\r\n\r\n" for level in range(97)
    )
    line = f"{'xx' if control else '--'}{PREFIX}xx\r\n"
    body = f"{nesting}--{PREFIX}97\r\n\r\n{line * 600_000}"
    email = build_email("nested", body, f"Content-Type: multipart/mixed; boundary={PREFIX}00\r\n")
    clients = []
    for address in RECIPIENTS:
        cluster.deliver_emails(address, email)
        for _ in range(SESSIONS_PER_RECIPIENT):
            clients.append(cluster.open_session(address, timeout=300))
            clients[-1].require_ok("SELECT INBOX")
    other_client = cluster.open_session(OTHER_MAILBOX, timeout=300)
    other_client.require_ok("SELECT INBOX")
    max_latency_seconds = 0.0
    with ThreadPoolExecutor(len(clients)) as executor:
        fetches = [executor.submit(client.run_command, "FETCH 1 (BODYSTRUCTURE)") for client in clients]
        while not all(fetch.done() for fetch in fetches):
            start_time = time.monotonic()
            other_client.run_command("NOOP")
            max_latency_seconds = max(max_latency_seconds, time.monotonic() - start_time)
            time.sleep(0.05)
    summary = f"FETCH ended with {[fetch.result().status for fetch in fetches]}; the longest NOOP took {max_latency_seconds:.1f} s"
    print(summary)
    return summary if max_latency_seconds > MAX_LATENCY_SECONDS else None


os.environ["MAILREWIND_NODE_JAVA_OPTIONS"] = "-XX:ActiveProcessorCount=4"
run_script(check_behaviour, 25200, "--frontends", 1, heap="1GiB")
