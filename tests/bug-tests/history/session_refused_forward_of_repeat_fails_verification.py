#!/usr/bin/env python3
"""`undo verify` fails after the relay refuses the forward of a sender's repeat (session-3; UND-8, RUL-6).

Trigger: a user's script forwards an email without a copy. The user changes the forward's address, and the operator activates a site filter
that adds a keyword. The sender repeats the email, and the relay refuses the new forward. The control keeps the site filter.
Expected: the verification of an empty undo passes.
"""

import sys

sys.dont_write_bytecode = True
from local_cluster import run_reproduction
from outbox_support import (ACCEPTED, activate_script, commit_undo, create_rewind_point, deliver_email, send_content, start_cluster_with_relay,
                            wait_for_empty_outbox)

ADDRESS = "ann@example.com"
SENDER = "sender@client.example"


def reproduce(options) -> str | None:
    with start_cluster_with_relay(options.base_port) as (cluster, relay):
        relay.choose_reply = lambda recipient, content: ACCEPTED if recipient == "old@other.example" else "550 5.1.1 No such user"
        cluster.create_mailboxes([ADDRESS])
        rewind_point = create_rewind_point(cluster)
        activate_script(cluster, ADDRESS, 'redirect "old@other.example";')
        content = deliver_email(cluster, ADDRESS, "invoice", sender=SENDER)
        wait_for_empty_outbox(cluster)
        activate_script(cluster, ADDRESS, 'redirect "mistyped@other.example";')
        if not options.control:
            cluster.set_filter('require "imap4flags"; addflag "$External";')
        send_content(cluster, SENDER, ADDRESS, content)
        wait_for_empty_outbox(cluster)
        commit_undo(cluster, to=rewind_point, filter="keep;", since=create_rewind_point(cluster))
        result = cluster.run_command("undo", "verify")
        if result.returncode != 0 and "Differences" not in result.stdout:
            raise RuntimeError(f"`undo verify` exited with {result.returncode}: {result.stderr}")
        return None if result.returncode == 0 else f"`undo verify` reports a difference in {ADDRESS}"


if __name__ == "__main__":
    run_reproduction(__doc__, reproduce)
