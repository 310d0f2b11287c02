#!/usr/bin/env python3
"""After an undo, a second refusal returns an email that the user has read and deleted (relay-4; P1, RUL-3).

Trigger:  a script forwards to two addresses without a copy. The relay refuses the first, so the email goes to INBOX, and defers the
          second. The user reads and deletes the email. `--user-filter` removes the first address. The relay then refuses the second.
Expected: the email stays deleted.
Got:      it is in INBOX again, unread, and no notice lists it.
Control:  there is no undo.
"""

import contextlib
import sys

sys.dont_write_bytecode = True
from local_cluster import run_reproduction, wait_until
from outbox_support import (activate_script, commit_undo, create_rewind_point, deliver_email, list_subjects, start_cluster_with_relay,
                            wait_for_empty_outbox)

ADDRESS = "ann@example.com"
REFUSAL = "550 5.1.1 No such user"
SECOND_FORWARD = 'redirect "second@other.example";'


def reproduce_bug(options) -> str | None:
    with start_cluster_with_relay(options.base_port) as (cluster, relay):
        relay.choose_reply = lambda recipient, content: REFUSAL if recipient.startswith("first") else "451 4.3.0 Try again later"
        cluster.create_mailboxes([ADDRESS])
        activate_script(cluster, ADDRESS, 'redirect "first@other.example";' + SECOND_FORWARD)
        rewind_point = create_rewind_point(cluster)
        deliver_email(cluster, ADDRESS, "invoice")
        wait_until(lambda: list_subjects(cluster, ADDRESS), 20, "the refused email in INBOX")
        with contextlib.closing(cluster.open_imap(ADDRESS)) as session:
            for command in ("SELECT INBOX", "FETCH 1 BODY[]", "STORE 1 +FLAGS (\\Deleted)", "EXPUNGE"):
                session.require_ok(command)
        if not options.control:
            commit_undo(cluster, to=rewind_point, mailboxes=[ADDRESS], user_filter=SECOND_FORWARD)
        relay.choose_reply = lambda recipient, content: REFUSAL
        wait_for_empty_outbox(cluster)
        subjects = list_subjects(cluster, ADDRESS)
    return f"the mailbox has {subjects} after the user read and deleted that email" if subjects else None


if __name__ == "__main__":
    run_reproduction(__doc__, reproduce_bug)
