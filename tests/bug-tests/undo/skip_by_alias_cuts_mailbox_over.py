#!/usr/bin/env python3
"""`undo commit --skip` accepts an alias, lists it as skipped, and cuts its mailbox over.

Trigger: a mailbox receives an email through its alias. A repair discards that email. The operator commits the repair with
`--skip ALIAS`. A second mailbox is skipped by a mistyped address.
Expected: the mailbox keeps its email, or the command is refused, as `undo rewind --mailbox` is for both addresses.
Got: exit status 0, both addresses are in `skipped_mailboxes`, and both emails are removed.
Control: `--skip` names the mailboxes' own addresses.
"""

import sys

sys.dont_write_bytecode = True
from undo_support import build_email, run_script

MAILBOXES = ("ann@example.com", "bob@example.com")
ALIAS = "ann.smith@example.com"
MISTYPED_ADDRESS = "bob@exmaple.com"


def check(cluster, is_control):
    cluster.create_mailboxes(*MAILBOXES)
    cluster.call_api("PUT", f"/aliases/{ALIAS}", {"mailbox": MAILBOXES[0]})
    rewind_point = cluster.set_filter("keep;")
    for recipient in (ALIAS, MAILBOXES[1]):
        cluster.send_email(recipient, build_email("Invoice"))
    cluster.run_undo(rewind_point, filter="discard;", commit=False)
    skipped = MAILBOXES if is_control else (ALIAS, MISTYPED_ADDRESS)
    status = cluster.run_cli("undo", "commit", "--skip", skipped[0], "--skip", skipped[1], check=False) or {}
    print(f"state: {status.get('state')}, skipped_mailboxes: {status.get('skipped_mailboxes')}")
    changed = [address for address in MAILBOXES if cluster.list_subjects(address) != [("INBOX", "Invoice")]]
    return f"{changed} lost their email, although {list(skipped)} are listed as skipped" if changed else None


run_script(check, __doc__, 24200)
