#!/usr/bin/env python3
"""`undo report --unchanged` silently ends early if another undo runs meanwhile (runbook2-6).

Trigger: after a committed undo, the operator lists the flagged phishing mail that stays in INBOX, without `--id`. Meanwhile
another operator cancels a purge of one mailbox. A proxy delays the second page until then, because this listing is short; one of a
large cluster takes minutes. The control has no second undo.
Expected: the listing has every such email (RUL-9, docs/guide/undo.md), or the command fails.
Got: each page selects the default undo anew, so the later pages describe the second one. The command exits with 0.
"""

import contextlib
import http.server
import json
import subprocess
import sys
import threading

sys.dont_write_bytecode = True
from local_cluster import LocalCluster, build_email, run_reproduction
from tools_support import run_imap_commands, start_cluster

ADDRESSES = [f"user{index}@example.com" for index in range(100)]
EMAIL_COUNT = 10
PROXY_PORT_OFFSET = 190


def start_proxy(cluster: LocalCluster, port: int, on_second_page) -> None:
    """Forwards GET requests to the admin API, and calls `on_second_page` once, before the first one with a page token."""
    callbacks = [on_second_page]

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            if "page=" in self.path and callbacks:
                callbacks.pop()()
            status, body = cluster.send_request("storage1", "GET", self.path)
            self.send_response(status)
            self.end_headers()
            self.wfile.write(json.dumps(body).encode())

        def log_message(self, *arguments: object) -> None:
            pass

    threading.Thread(target=http.server.ThreadingHTTPServer(("127.0.0.1", port), Handler).serve_forever, daemon=True).start()


def reproduce(options) -> str | None:
    with start_cluster(LocalCluster(options.base_port, storage_node_count=1, shard_count=8)) as cluster:
        cluster.create_mailboxes(ADDRESSES)
        version = cluster.set_filter("keep;")
        with contextlib.closing(cluster.open_smtp()) as connection:
            for index in range(EMAIL_COUNT):
                if any(outcome != "ok" for outcome, _ in connection.send_email(ADDRESSES, build_email(f"phishing{index}"))):
                    raise RuntimeError("a delivery was refused")
        for address in ADDRESSES:
            run_imap_commands(cluster, address, "SELECT INBOX", "STORE 1:* +FLAGS.SILENT (\\Flagged)")
        cluster.run_undo(to=f"filter:{version}", filter='require "fileinto"; fileinto "Junk";')
        purge = cluster.call_api("POST", "/purges", {"folder": "Trash", "older_than": "0s", "mailbox": ADDRESSES[0]})

        def cancel_purge() -> None:
            if not options.control:
                cluster.run_undo(to=purge["rewind_point"], mailboxes=[ADDRESSES[0]], cancel_operations=[purge["operation_id"]])

        proxy_port = options.base_port + PROXY_PORT_OFFSET
        start_proxy(cluster, proxy_port, cancel_purge)
        (client_path := cluster.directory / "proxy.yaml").write_text(f"admin_urls: [http://127.0.0.1:{proxy_port}]\ntoken_file: admin.token\n")
        listing = subprocess.run([cluster.launcher, "--cluster", client_path, "undo", "report", "--unchanged", "--reason", "flagged"],
                                 stdout=subprocess.PIPE, text=True, timeout=120)
        listed_count, expected_count = listing.stdout.count("@example.com"), EMAIL_COUNT * len(ADDRESSES)
        if listing.returncode != 0 or listed_count == expected_count:
            return None
        return f"the command listed {listed_count} of {expected_count} emails, and exited with 0"


run_reproduction(__doc__, reproduce)
