#!/usr/bin/env python3
"""A change of the coordinator's leader ends the pause of an adopted commit (adopt-4).

Trigger:  storage3 is killed, and a rescan and a second undo are committed. Shard 0 and the coordinator are recovered from storage3,
          and shard 1 from storage1. The scanner hangs, and the operator pauses the adopted rescan. Then storage3 restarts, except
          with --control.
Expected: u1 stays paused. After `undo resume`, both undos are committed, and the rescan has moved the email of each shard.
Got:      u1 is no longer paused.
"""

import argparse
import http.server
import sys
import threading
import time

sys.dont_write_bytecode = True
from cluster_harness import Cluster, run_main, wait_until
from undo_recovery_support import list_undo_states, recover_group, restart_without_quorum, run_with_script

ADDRESSES = [f"user{index}@example.org" for index in range(8)]
HEADERS = "Received: from helo.test (host.test [192.0.2.1]) by mx (Postfix)\r\nX-Spam: Yes\r\n"
SCANNER_AVAILABLE = threading.Event()


class ScanHandler(http.server.BaseHTTPRequestHandler):
    def do_POST(self) -> None:
        self.rfile.read(int(self.headers["Content-Length"]))
        SCANNER_AVAILABLE.wait()
        self.send_response(200)
        self.end_headers()
        self.wfile.write(b'{"action": "no action", "messages": {"mailrewind_spam_field": "X-Spam"}}')


def run_scenario(arguments: argparse.Namespace) -> str | None:
    scanner = http.server.ThreadingHTTPServer(("127.0.0.1", arguments.base_port + 4), ScanHandler)
    threading.Thread(target=scanner.serve_forever, daemon=True).start()
    SCANNER_AVAILABLE.set()
    with Cluster(arguments.base_port, shard_count=2, settings={"scanner.url": f"http://127.0.0.1:{scanner.server_port}"}) as cluster:
        cluster.start_cluster()
        cluster.create_mailboxes(ADDRESSES)
        run_with_script(cluster, 'require "fileinto"; if header :is "X-Spam" "Yes" { fileinto "Junk"; }', "filter", "set")
        for address in ADDRESSES:
            cluster.deliver_email(address, "invoice", headers=HEADERS)
        time.sleep(1)
        cluster.kill_nodes(3)
        cluster.run_command("undo", "run", "--yes", "--to", "filter:1", "--rescan")
        cluster.run_command("snapshot", "create", "rescanned")
        run_with_script(cluster, "keep;", "undo", "run", "--yes", "--to", "snapshot:rescanned", "--filter")
        SCANNER_AVAILABLE.clear()
        restart_without_quorum(cluster)
        for group, node_number in (("coordinator", 3), ("0", 3), ("1", 1)):
            recover_group(cluster, group, node_number)
        wait_until(lambda: "u2" in list_undo_states(cluster), 60, "the adoption of the commits")
        cluster.run_command("undo", "pause")
        if not arguments.control:
            cluster.stop_node(3)
            cluster.start_node(3)
            wait_until(lambda: list_undo_states(cluster), 60, "a leader of the coordinator")
        time.sleep(8)
        if not cluster.run_command("undo", "status")[1]["paused"]:
            return "u1 is no longer paused"
        SCANNER_AVAILABLE.set()
        cluster.run_command("undo", "resume")
        wait_until(lambda: list_undo_states(cluster) == {"u1": "committed", "u2": "committed"}, 90, "both commits")
        unrepaired = [address for address in ADDRESSES if "invoice" not in cluster.read_inbox(address).values()]
        return f"the adopted rescan has not moved the email of {unrepaired}" if unrepaired else None


if __name__ == "__main__":
    run_main(run_scenario, __doc__, 22400)
