#!/usr/bin/env python3
"""`--rescore` commits a wrong verdict after a value in a downloaded map has changed (sender-1; guide/rescan). Needs root, Postfix and rspamd.

Trigger: rspamd downloads a multimap from the site's server. The weight of its symbol LOTTERY is raised, and the map's multiplier is lowered for a
receipt, which is one of 201 emails with that symbol. The control removes the receipt's line from the map instead.
Expected: the receipt stays in INBOX, or the undo is refused.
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
from mail_cluster import AUXILIARY_PORT_OFFSET, HOST, Cluster, run_script
from mail_relay import Relay

SPAM_SUBJECTS = [f"lottery_prize{index}" for index in range(200)]
RECEIPT_SUBJECT = "lottery_receipt"
MAP_PORT_OFFSET = AUXILIARY_PORT_OFFSET + 5
# The download, and the 12 s after it in which the module's digest matches no other.
MAP_LOAD_SECONDS = 25


class MapHandler(http.server.SimpleHTTPRequestHandler):
    def log_message(self, *arguments: object) -> None:
        pass


def configure_rule(cluster: Cluster, options: argparse.Namespace, is_corrected: bool) -> str:
    """Writes the map, and returns rspamd's settings."""
    weight = 12 if is_corrected else 0.1
    settings = f'group "local" {{ symbols {{ LOTTERY {{ weight = {weight}; }} }} }}\n'
    lines = [f"{subject} LOTTERY:1\n" for subject in SPAM_SUBJECTS]
    if not (is_corrected and options.control):
        lines.append(f"{RECEIPT_SUBJECT} LOTTERY:{0.01 if is_corrected else 1}\n")
    cluster.write_file("subjects.map", "".join(lines))
    return settings + (f'multimap {{ LOTTERY {{ type = "header"; header = "Subject"; symbols = ["LOTTERY"];\n'
                       f'map = "http://{HOST}:{options.base_port + MAP_PORT_OFFSET}/subjects.map"; }} }}\n'
                       'modules { path = "$PLUGINSDIR/multimap.lua"; }\n'
                       'options { map_watch_interval = 1s; maps_cache_dir = "$DBDIR"; hs_cache_dir = "$DBDIR"; }')


def find_violation(options: argparse.Namespace) -> str | None:
    with Cluster(options.base_port, *Relay.get_cluster_options(options.base_port), "--storage-nodes", 1) as cluster:
        handler = functools.partial(MapHandler, directory=cluster.work_directory)
        server = http.server.ThreadingHTTPServer((HOST, options.base_port + MAP_PORT_OFFSET), handler)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        relay = Relay(cluster, rspamd_settings=configure_rule(cluster, options, False))
        relay.writes_scan_records = True
        with relay:
            cluster.create_mailboxes(MAILBOX)
            cluster.set_filter(FILTER)
            rewind_point = cluster.create_snapshot("start")
            time.sleep(MAP_LOAD_SECONDS)
            deliver_emails(cluster, relay, [*SPAM_SUBJECTS, RECEIPT_SUBJECT])
            if not cluster.run_undo(rewind_point, "--rescore")["rescan"]["rescored"]:
                raise RuntimeError("no email was rescored although the map is unchanged")
            relay.stop_rspamd()
            for path in (relay.directory / "rspamd").glob("*.map"):
                path.unlink()  # Without its cached copy, rspamd downloads the map at once.
            relay.rspamd_settings = configure_rule(cluster, options, True)
            relay.start_rspamd()
            time.sleep(MAP_LOAD_SECONDS)
            if run_undo_or_find_refusal(cluster, rewind_point, "--rescore"):
                return None
            counts = cluster.count_messages_by_status(MAILBOX)
            if counts.get("Junk") not in (len(SPAM_SUBJECTS), len(SPAM_SUBJECTS) + 1):
                raise RuntimeError(f"the rule has not matched: the mailbox has {counts}")
            if counts["Junk"] == len(SPAM_SUBJECTS):
                return None
            return f"{len(SPAM_SUBJECTS)} emails are spam, but the mailbox has {counts} after the commit"


if __name__ == "__main__":
    run_script(find_violation)
