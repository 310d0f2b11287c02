#!/usr/bin/env python3
"""An email with a slow script is never stored if the sender writes a new DKIM-Signature field for each attempt (USR-1).

The user has 10 `body :regex` rules that need over 2 s for a text email of 15 KB. The sender makes 5 attempts, each on an
idle cluster. They differ only in the time and the signature of the first field, as with an MTA that signs in its transport.

Expected: an attempt gets 250.
With `--control`, all attempts have the same field.
"""

import sys

sys.dont_write_bytecode = True
from local_cluster import run_reproduction
from meter_support import LoggedCluster, list_subjects
from stress_support import build_text_email, deliver_email, install_scripts, wait_for_idle_nodes

ADDRESS = "user@example.org"
ATTEMPT_COUNT = 5
SOURCE = 'require ["body", "regex", "fileinto"];\n' + "".join(
    f'if body :text :regex "[a-z].{{0,800}}unsubscribe{index}" {{ fileinto "Junk"; }}\n' for index in range(10))


def reproduce(options) -> str | None:
    with LoggedCluster(options.base_port) as cluster:
        cluster.create_mailboxes([ADDRESS])
        if refusal := install_scripts(cluster, ADDRESS, {"rules": SOURCE}):
            raise RuntimeError(refusal)
        content = b"Received: from relay.example by checker.example id 1\r\n" + build_text_email(15_000)
        for attempt in range(1, ATTEMPT_COUNT + 1):
            timestamp = 1_800_000_000 + (0 if options.control else 900 * attempt)
            signature = f"DKIM-Signature: v=1; a=rsa-sha256; d=checker.example; s=a; t={timestamp}; b={timestamp:x}\r\n"
            outcome, text = deliver_email(cluster, ADDRESS, signature.encode() + content)
            print(f"attempt {attempt}: {outcome}: {text}", flush=True)
            if outcome == "ok":
                return None
            wait_for_idle_nodes(cluster)
        return f"none of {ATTEMPT_COUNT} attempts got 250; INBOX has {len(list_subjects(cluster, ADDRESS, 'INBOX'))} messages"


run_reproduction(__doc__, reproduce)
