#!/usr/bin/env python3
"""After two repairs of the site filter's copies, a user's move of a refused forward's copy takes another copy (audit-7; P1, RUL-7).

Trigger:  the relay refuses a forward without a copy, so the email goes to INBOX. A repair adds `fileinto :copy "Archive"`, and the user
          moves that copy to Sent. A second repair also adds `fileinto :copy "Drafts"`.
Expected: the email is in INBOX, Sent and Drafts.
Got:      it is in Archive again, and not in Drafts. The user's move has applied to the copy in Drafts.
Control:  the user's script is `keep`, so the delivery itself creates the INBOX message.
"""

import sys

sys.dont_write_bytecode = True
from local_cluster import run_reproduction
from outbox_support import (activate_script, commit_undo, create_rewind_point, deliver_email, list_subjects, start_cluster_with_relay,
                            wait_for_empty_outbox)
from tools_support import run_imap_commands

ADDRESS = "ann@example.com"
COPYING_FILTER = 'require ["fileinto", "copy"]; fileinto :copy "Archive";'


def reproduce_bug(options) -> str | None:
    with start_cluster_with_relay(options.base_port) as (cluster, relay):
        relay.choose_reply = lambda recipient, content: "550 5.1.1 No such user"
        cluster.create_mailboxes([ADDRESS])
        cluster.set_filter("keep;")
        activate_script(cluster, ADDRESS, "keep;" if options.control else 'redirect "ann@other.example";')
        rewind_point = create_rewind_point(cluster)
        deliver_email(cluster, ADDRESS, "invoice")
        wait_for_empty_outbox(cluster)
        commit_undo(cluster, to=rewind_point, filter=COPYING_FILTER)
        run_imap_commands(cluster, ADDRESS, "SELECT Archive", "MOVE 1 Sent")
        commit_undo(cluster, to=rewind_point, filter=f'{COPYING_FILTER} fileinto :copy "Drafts";')
        folders = sorted(list_subjects(cluster, ADDRESS))
    return None if folders == ["Drafts", "INBOX", "Sent"] else f"the email is in {folders}"


if __name__ == "__main__":
    run_reproduction(__doc__, reproduce_bug)
