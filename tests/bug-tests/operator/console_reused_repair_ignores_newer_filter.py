#!/usr/bin/env python3
"""The console gives no warning about a newer filter for a previewed script once its undo is aborted. Needs Chromium.

Trigger: the operator previews an edited script and aborts the undo. A colleague sets a filter that catches phishing.
The operator clicks "Reuse its repair", replays and commits. With --control, the undo is not aborted.
Expected (CON-1, docs/guide/console.md): when another filter becomes active, an edited or previewed script gets a warning.
Got: Repair shows no warning. The commit moves the phishing email from Trash to INBOX and replaces the colleague's filter.
"""

import argparse
import sys

sys.dont_write_bytecode = True
from console_browser import open_console
from local_cluster import Cluster, create_email, run_script

ADDRESS = "ann@example.org"
NEWER_FILTER = 'require "fileinto"; if header :is "subject" "phishing" { fileinto "Trash"; }'


def check_warning(arguments: argparse.Namespace) -> str | None:
    with Cluster(arguments.base_port, storage_node_count=1) as cluster:
        cluster.create_mailboxes(ADDRESS)
        cluster.set_filter('require "fileinto"; fileinto "Junk";')
        cluster.deliver_emails(ADDRESS, create_email("invoice"))
        with open_console(cluster) as browser:
            browser.click_control("Rewind to here")
            browser.open_view("repair")
            browser.replace_text("//textarea", "keep;")
            browser.click_control("Replay and preview")
            browser.click_control("Continue to commit")
            if not arguments.control:
                browser.click_control("Abort…")
                browser.click_control("Abort undo", "//dialog")
            version = cluster.set_filter(NEWER_FILTER)
            cluster.deliver_emails(ADDRESS, create_email("phishing"))
            if arguments.control:
                browser.open_view("repair")
            else:
                browser.click_control("Reuse its repair")
            browser.find_element("//textarea")
            if f"Filter v{version} became active" in browser.get_page_text():
                return None
            browser.click_control("Replay and preview")
            browser.click_control("Continue to commit")
            browser.click_control("Commit…")
            browser.click_control("Commit", "//dialog")
        state = cluster.run_json("undo", "status", "--wait")["state"]
        return f"Repair showed no warning; the undo is {state}, and the mailbox holds {cluster.list_subjects(ADDRESS)}"


run_script(check_warning, 27200)
