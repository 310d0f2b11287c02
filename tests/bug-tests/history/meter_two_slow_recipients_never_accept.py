#!/usr/bin/env python3
"""An SMTP transaction for several mailboxes with slow scripts never gets 250, because their cached results alternate (USR-1).

The sender makes 7 attempts with one text email of 15 KB, each on an idle cluster.
Scenario `edit`: two users have 10 `body :regex` rules that need over 2 s. The second saves the script again after attempt 1.
Scenario `mailing`: 300 users have one such rule, which needs well under 2 s, and nobody edits a script.

Expected: an attempt gets 250.
With `--control`, the user does not save the script again, or the mailing has one transaction per recipient.
"""

import collections
import sys
import time

sys.dont_write_bytecode = True
from local_cluster import run_reproduction
from meter_support import LoggedCluster, list_subjects
from stress_support import build_text_email, deliver_email, install_scripts, wait_for_idle_nodes

ATTEMPT_COUNT = 7


def build_script(rule_count: int) -> str:
    return 'require ["body", "regex", "fileinto"];\n' + "".join(
        f'if body :text :regex "[a-z].{{0,800}}unsubscribe{index}" {{ fileinto "Junk"; }}\n' for index in range(rule_count))


def reproduce(options) -> str | None:
    is_mailing = options.scenario == "mailing"
    addresses = [f"user{index}@example.org" for index in range(300 if is_mailing else 2)]
    source = build_script(1 if is_mailing else 10)
    with LoggedCluster(options.base_port) as cluster:
        cluster.create_mailboxes(addresses)
        for address in addresses:
            if refusal := install_scripts(cluster, address, {"rules": source}):
                raise RuntimeError(refusal)
        content = b"Received: from relay.example by checker.example id 1\r\n" + build_text_email(15_000)
        if is_mailing and options.control:
            failures = [text for outcome, text in (deliver_email(cluster, address, content) for address in addresses) if outcome != "ok"]
            return f"{len(failures)} transactions failed: {failures[-1]}" if failures else None
        for attempt in range(1, ATTEMPT_COUNT + 1):
            start_time = time.monotonic()
            outcome, text = cluster.open_smtp().send_email(addresses, content)[0]
            print(f"attempt {attempt}: {outcome} after {time.monotonic() - start_time:.1f} s: {text}", flush=True)
            if outcome == "ok":
                return None
            wait_for_idle_nodes(cluster)
            if attempt == 1 and not is_mailing and not options.control:
                install_scripts(cluster, addresses[1], {"rules": source + "# edited\n"})
        counts = collections.Counter(len(list_subjects(cluster, address, "INBOX")) for address in addresses)
        return f"none of {ATTEMPT_COUNT} attempts on an idle cluster got 250 (last: {text}); mailboxes by message count: {dict(counts)}"


run_reproduction(__doc__, reproduce, ("edit", "mailing"))
