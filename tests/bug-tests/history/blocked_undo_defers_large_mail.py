#!/usr/bin/env python3
"""An undo that waits for its scanner refuses large mail without a time limit. Needs libfaketime.

Trigger: a rescan starts while the scanner is down, and two hours pass on every clock. Then a 40 MB email arrives over SMTP
while the storage nodes are slowed down, so that its upload takes over 1.4 s. The control pauses the undo.
Expected (docs/reference/protocols.md: it gets through "once an open undo has been idle for an hour"): 250.
Got: 451 on each attempt, because a step that cannot advance counts as running.
"""

import argparse
import signal
import smtplib
import sys
import threading
import time

sys.dont_write_bytecode = True
from local_cluster import LocalCluster, run_reproduction

ADDRESS = "user@example.com"
HEADER = (b"Received: from mx.example.org (mx.example.org [192.0.2.7])\r\n"
          b"\tby relay.example.com (Postfix) with ESMTP id 1; Fri, 1 Jan 2027 10:00:00 +0000\r\nSubject: a\r\n\r\n")
LINE = b"x" * 98 + b"\r\n"
ATTEMPT_COUNT = 3


def send_email(cluster: LocalCluster, line_count: int) -> tuple[int, float]:
    """Returns the reply's code, and its delay in seconds."""
    content = HEADER + LINE * line_count
    with smtplib.SMTP("127.0.0.1", cluster.ports["frontend1"]["smtp"], "mx.example.org", timeout=120) as client:
        client.ehlo()
        client.mail("sender@example.org")
        client.rcpt(ADDRESS)
        client.send(b"BDAT %d LAST\r\n" % len(content) + content)
        start_time = time.monotonic()
        return client.getreply()[0], round(time.monotonic() - start_time, 1)


def throttle_storage_nodes(cluster: LocalCluster, stop_event: threading.Event) -> None:
    while not stop_event.is_set():
        for signal_number, duration_seconds in ((signal.SIGSTOP, 0.05), (signal.SIGCONT, 0.01)):
            for name in cluster.storage_nodes:
                cluster.signal_node(name, signal_number)
            time.sleep(duration_seconds)


def reproduce_bug(options: argparse.Namespace) -> str | None:
    settings = ("--set", f"scanner.url=http://127.0.0.1:{options.base_port + 180}")
    with LocalCluster(options.base_port, settings, shard_count=1, uses_fake_clocks=True) as cluster:
        cluster.create_mailboxes([ADDRESS])
        version = cluster.set_filter('require "fileinto"; if header :is "X-Spam" "Yes" { fileinto "Junk"; }')
        send_email(cluster, 1)
        cluster.call_api("POST", "/undo/run", {"to": f"filter:{version}", "rescan": True})
        time.sleep(5)
        if options.control:
            cluster.call_api("POST", "/undo/pause")
        for name in cluster.get_node_names():
            cluster.set_clock_offset(name, 7200)
        time.sleep(15)
        status = cluster.call_api("GET", "/undo")
        if status["state"] in ("committed", "aborted"):
            raise RuntimeError(f"the undo does not wait for the scanner: {status}")
        stop_event = threading.Event()
        thread = threading.Thread(target=throttle_storage_nodes, args=(cluster, stop_event))
        thread.start()
        try:
            results = [send_email(cluster, 400_000) for _ in range(ATTEMPT_COUNT)]
        finally:
            stop_event.set()
            thread.join()
        print(f"rescan: {status['rescan']}; replies and their delays: {results}")
        if any(code == 250 and delay_seconds > 2 for code, delay_seconds in results):
            return None
        if any(code == 250 for code, _ in results):
            raise RuntimeError("the upload was too fast to reach its deadline")
        return f"two hours after the undo stopped advancing, the email gets {results}"


if __name__ == "__main__":
    run_reproduction(__doc__, reproduce_bug)
