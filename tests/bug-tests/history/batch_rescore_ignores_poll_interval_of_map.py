#!/usr/bin/env python3
"""`--rescore` keeps the faulty value of a map that has its own poll interval (batch-1; guide/rescan). Needs root, Postfix and rspamd.

Trigger: as in verdict-2, but the map's `timeout` exceeds `map_watch_interval`. Spam and a receipt arrive over two `map_watch_interval`s
and 10 s after the controller has downloaded the corrected map, and before the worker has loaded it. The control omits `timeout`.
Expected: the receipt is in INBOX, or the undo is refused. The sample includes the receipt, and so refuses the undo, in about 7% of runs.
"""

import argparse
import functools
import http.server
import sys
import threading
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "delivery"))
from assumptions_rspamd import FILTER, MAILBOX, deliver_emails, run_undo_or_find_refusal
from mail_cluster import HOST, Cluster, SetupError, run_script, wait_until
from mail_relay import Relay
from verdict_rescore_keeps_value_of_unloaded_map import CORRECT_LINE, MAP_PORT_OFFSET, SPAM_SUBJECTS, MapHandler, is_receipt_spam

POLL_INTERVAL_SECONDS = 30
# Two `map_watch_interval`s and 10 s, the module's check of the file, and a margin.
DELIVERY_DELAY_SECONDS = 16
MAP_TIMEOUT_SECONDS = 4 * POLL_INTERVAL_SECONDS
MAX_ATTEMPT_COUNT = 4


def publish_map(cluster: Cluster, relay: Relay, receipt_line: str) -> None:
    """Waits for the controller's download."""
    cluster.write_file("subjects.map", "/^prize/ LOTTERY:1\n" + receipt_line)
    wait_until(lambda: any(receipt_line.encode() in path.read_bytes() for path in (relay.directory / "rspamd").glob("*.map")),
               MAP_TIMEOUT_SECONDS, "the download")


def find_violation(options: argparse.Namespace) -> str | None:
    map_port = options.base_port + MAP_PORT_OFFSET
    poll_setting = "" if options.control else f"timeout = {POLL_INTERVAL_SECONDS}s;"
    settings = ('group "local" { symbols { LOTTERY { weight = 12; } } }\n'
                'multimap { LOTTERY { type = "header"; header = "Subject"; regexp = true; symbols = ["LOTTERY"];\n'
                f'map {{ url = "http://{HOST}:{map_port}/subjects.map"; {poll_setting} }} }} }}\n'
                'modules { path = "$PLUGINSDIR/multimap.lua"; }\n'
                f'worker "controller" {{ bind_socket = "{HOST}:{map_port + 1}"; count = 1; }}\n'
                'options { map_watch_interval = 1s; maps_cache_dir = "$DBDIR"; hs_cache_dir = "$DBDIR"; }')
    with Cluster(options.base_port, *Relay.get_cluster_options(options.base_port), "--storage-nodes", 1) as cluster:
        cluster.write_file("subjects.map", "/^prize/ LOTTERY:1\n/^receipt/ LOTTERY:1\n")
        server = http.server.ThreadingHTTPServer((HOST, map_port), functools.partial(MapHandler, directory=cluster.work_directory))
        threading.Thread(target=server.serve_forever, daemon=True).start()
        relay = Relay(cluster, rspamd_settings=settings)
        relay.writes_scan_records = True
        with relay:
            cluster.create_mailboxes(MAILBOX)
            cluster.set_filter(FILTER)
            rewind_point = cluster.create_snapshot("start")
            # rspamd randomizes each process's interval, so the worker can load the map too early.
            for _ in range(MAX_ATTEMPT_COUNT):
                wait_until(lambda: is_receipt_spam(relay), MAP_TIMEOUT_SECONDS, "the faulty map")
                time.sleep(1.1)  # Last-Modified has a resolution of 1 s.
                publish_map(cluster, relay, CORRECT_LINE)
                time.sleep(DELIVERY_DELAY_SECONDS)
                if options.control or is_receipt_spam(relay):
                    break
                publish_map(cluster, relay, "/^receipt/ LOTTERY:1\n")
            deliver_emails(cluster, relay, [*SPAM_SUBJECTS[:30], "receipt", *SPAM_SUBJECTS[30:]])
            if not options.control and "INBOX" in cluster.count_messages_by_status(MAILBOX):
                raise SetupError("the worker loaded the corrected map before the receipt arrived")
            wait_until(lambda: not is_receipt_spam(relay), MAP_TIMEOUT_SECONDS, "the corrected map")
            if run_undo_or_find_refusal(cluster, rewind_point, "--rescore"):
                return None
            counts = cluster.count_messages_by_status(MAILBOX)
            return None if counts["Junk"] == len(SPAM_SUBJECTS) else f"{len(SPAM_SUBJECTS)} emails are spam, but the mailbox has {counts} after the commit"


if __name__ == "__main__":
    run_script(find_violation)
