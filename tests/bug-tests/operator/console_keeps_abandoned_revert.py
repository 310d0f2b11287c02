#!/usr/bin/env python3
"""The console keeps a prepared revert if the next rewind point is typed in the Repair view. Needs Chromium.

Trigger: the operator selects a committed undo under Deliveries, which prepares its revert, then types another point
into the "Rewind point" field of Repair, and replays. With --control, the point is typed into that field of Deliveries.
Expected (docs/guide/console.md): the revert is prepared "until you select another point".
Got: the new undo reverts the earlier one.
"""

import argparse
import sys

sys.dont_write_bytecode = True
from console_browser import open_console
from local_cluster import Cluster, create_email, run_script

ADDRESS = "ann@example.org"


def check_draft(arguments: argparse.Namespace) -> str | None:
    with Cluster(arguments.base_port, storage_node_count=1) as cluster:
        cluster.create_mailboxes(ADDRESS)
        cluster.run_json("snapshot", "create", "start")
        version = cluster.set_filter('require "fileinto"; fileinto "Junk";')
        cluster.deliver_emails(ADDRESS, create_email("invoice"))
        cluster.run_json("undo", "run", "--to", f"filter:{version}", "--filter", cluster.write_file("fixed.sieve", "keep;"), "--yes")
        with open_console(cluster) as browser:
            browser.click_control("Revert")
            if arguments.control:
                browser.replace_text("//main//input", "snapshot:start")
            browser.open_view("repair")
            if not arguments.control:
                browser.replace_text("//input[@name='to']", "snapshot:start")
            # The console refuses an empty repair.
            browser.click_control("Replace the filter")
            browser.click_control("Replay and preview")
        undo = cluster.run_json("undo", "status", "--id", "u2", "--wait")
        reverted_undos = undo["repair"]["revert_undos"]
        return f"the undo to {undo['to']} reverts {reverted_undos}" if reverted_undos else None


run_script(check_draft, 27200)
