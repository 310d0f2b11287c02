#!/usr/bin/env python3
"""A repeat gets the cached result of a slow script, so it is discarded although the script keeps it (followup-5; P2, USR-1).

Trigger:  the user's script takes over a second, and discards mail whose Envelope-to field names a list. An MTA delivers one email in two
          transactions to that mailbox: with the list's address in that field, and then with the user's own.
Expected: INBOX has the email. A repeat of a discarded email is a delivery, and "the filter sees the repeat's own header fields".
Got:      both get 250, and no folder has the email.
Control:  the script has the same rule, but is fast.
"""

import sys

sys.dont_write_bytecode = True
from followup_support import ADDRESS, install_slow_script, time_delivery
from local_cluster import build_email, run_reproduction
from meter_support import LoggedCluster
from vault_backup import list_subjects


def reproduce_bug(options) -> str | None:
    with LoggedCluster(options.base_port, shard_count=1) as cluster:
        cluster.create_mailboxes([ADDRESS])
        install_slow_script(cluster, 0 if options.control else 30, 'if header :contains "Envelope-to" "list@" { discard; }')
        for recipient in ("list@example.org", ADDRESS):
            result = time_delivery(cluster, f"Envelope-to: {recipient}\r\n".encode() + build_email("invoice", identity="received"))
            print(result)
            if result[0] != "ok":
                raise RuntimeError(f"the delivery for {recipient} failed: {result}")
        subjects = list_subjects(cluster, ADDRESS)
        return None if subjects == {"INBOX": ["invoice"]} else f"both transactions got 250, and the mailbox has {subjects}"


if __name__ == "__main__":
    run_reproduction(__doc__, reproduce_bug)
