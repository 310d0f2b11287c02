#!/usr/bin/env python3
"""`--rescore` keeps the faulty value of a map that was downloaded but not yet loaded (verdict-2; guide/rescan). Needs root, Postfix and rspamd.

Trigger: rspamd has a controller, as in the stock configuration, and downloads a multimap from the site's server. A wrong multiplier in it marks
receipts as spam. The operator corrects it. After the controller has downloaded the map, and before the scanning worker has loaded it, spam and
a receipt arrive. The operator waits until the worker has the correction, and runs `undo run --rescore`. The control uses `--rescan`.
Expected: the receipt is in INBOX, or the undo is refused. The sample includes the receipt, and so refuses the undo, in about 7% of runs.
"""

import argparse
import functools
import http.server
import json
import sys
import threading
import time
import urllib.request
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "delivery"))
from assumptions_rspamd import FILTER, MAILBOX, deliver_emails, run_undo_or_find_refusal
from mail_cluster import AUXILIARY_PORT_OFFSET, HOST, Cluster, run_script, wait_until
from mail_relay import Relay

SPAM_SUBJECTS = [f"prize{index}" for index in range(60)]
MAP_PORT_OFFSET = AUXILIARY_PORT_OFFSET + 5
CORRECT_LINE = "/^receipt/ LOTTERY:0.01\n"


class MapHandler(http.server.SimpleHTTPRequestHandler):
    def log_message(self, *arguments: object) -> None:
        pass


def is_receipt_spam(relay: Relay) -> bool:
    with urllib.request.urlopen(f"http://{HOST}:{relay.scanner_port}/checkv2", b"Subject: receipt\r\n\r\nText\r\n", timeout=30) as response:
        return json.load(response)["symbols"].get("LOTTERY", {}).get("score", 0) > 1


def find_violation(options: argparse.Namespace) -> str | None:
    map_port = options.base_port + MAP_PORT_OFFSET
    settings = ('group "local" { symbols { LOTTERY { weight = 12; } } }\n'
                'multimap { LOTTERY { type = "header"; header = "Subject"; regexp = true; symbols = ["LOTTERY"];\n'
                f'map = "http://{HOST}:{map_port}/subjects.map"; }} }} modules {{ path = "$PLUGINSDIR/multimap.lua"; }}\n'
                f'worker "controller" {{ bind_socket = "{HOST}:{map_port + 1}"; count = 1; }}\n'
                'options { map_watch_interval = 15s; maps_cache_dir = "$DBDIR"; hs_cache_dir = "$DBDIR"; }')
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
            wait_until(lambda: is_receipt_spam(relay), 60, "the faulty map")
            cluster.write_file("subjects.map", "/^prize/ LOTTERY:1\n" + CORRECT_LINE)
            wait_until(lambda: any(CORRECT_LINE.encode() in path.read_bytes() for path in (relay.directory / "rspamd").glob("*.map")), 60,
                       "the download")
            time.sleep(1.1)  # The module computes its digest once per second.
            deliver_emails(cluster, relay, [*SPAM_SUBJECTS[:30], "receipt", *SPAM_SUBJECTS[30:]])
            if "INBOX" in cluster.count_messages_by_status(MAILBOX):
                raise RuntimeError("the worker loaded the corrected map before the receipt arrived")
            wait_until(lambda: not is_receipt_spam(relay), 90, "the corrected map")
            if run_undo_or_find_refusal(cluster, rewind_point, "--rescan" if options.control else "--rescore"):
                return None
            counts = cluster.count_messages_by_status(MAILBOX)
            return None if counts["Junk"] == len(SPAM_SUBJECTS) else f"{len(SPAM_SUBJECTS)} emails are spam, but the mailbox has {counts} after the commit"


if __name__ == "__main__":
    run_script(find_violation)
