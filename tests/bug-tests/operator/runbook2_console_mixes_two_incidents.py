#!/usr/bin/env python3
"""The console's "Prepare this undo" keeps the rescan of the incident that was prepared before (runbook2-9). Needs Chromium.

Trigger: one incident is a symbol's weight, and a later one a filter that discards mail. The operator prepares the first, returns to
Deliveries, and prepares the second. With --control, only the second is prepared.
Expected: the draft equals the command above the button, `undo run --to filter:2 --filter repaired.sieve`.
Got: it rescans the first incident's symbol and replaces no filter, so it returns no discarded mail.
"""

import argparse
import sys
import time
import uuid

sys.dont_write_bytecode = True
from console_browser import open_console
from local_cluster import Cluster, create_email, run_script

ADDRESS = "ann@example.org"
PHASE_SECONDS = 30
CHECKED_LABELS_SCRIPT = "return [...document.querySelectorAll('main input:checked')].map((input) => input.labels[0].innerText.trim())"


def send_traffic(cluster: Cluster, weight: float) -> None:
    """Every second email is an invoice."""
    field = f"X-Spamd-Result: default: False [{weight:.2f} / 15.00];\r\n\tINVOICE({weight:.2f})[]\r\n".encode()
    deadline = time.monotonic() + PHASE_SECONDS
    while time.monotonic() < deadline:
        cluster.deliver_emails(ADDRESS, *(field + create_email(f"{subject}-{uuid.uuid4().hex}") for subject in ("Invoice", "Lunch") * 4))
        time.sleep(0.3)


def check_draft(arguments: argparse.Namespace) -> str | None:
    with Cluster(arguments.base_port, storage_node_count=1) as cluster:
        cluster.create_mailboxes(ADDRESS)
        cluster.set_filter("keep;")
        send_traffic(cluster, 0.7)
        send_traffic(cluster, 7)
        cluster.set_filter('if header :contains "Subject" "Invoice" { discard; }')
        send_traffic(cluster, 7)
        with open_console(cluster) as browser:
            for command_part in ("--filter",) if arguments.control else ("--rescan-if", "--filter"):
                browser.open_view("deliveries")
                browser.click_control("Prepare this undo", f"//div[p/code[contains(., '{command_part}')]]")
            browser.find_element("//label[contains(., 'Replace the filter')]")
            labels = browser.run_javascript(CHECKED_LABELS_SCRIPT)
        is_filter_repair = len(labels) == 1 and labels[0].startswith("Replace the filter")
        return None if is_filter_repair else f"the draft of the filter's incident has selected {labels}"


run_script(check_draft, 27200)
