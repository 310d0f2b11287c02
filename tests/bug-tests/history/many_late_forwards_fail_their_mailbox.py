#!/usr/bin/env python3
"""An undo skips a mailbox whose cutover would change over 10,000 outbox entries (cutover-caps).

A user forwards to 16 addresses. A faulty site filter discards 640 of that user's emails.

Expected: `undo run` repairs the mailbox. With `--control`, the user gets 600 emails.
"""

from local_cluster import LocalCluster, build_email, run_reproduction
from stress_support import MockRelay, install_scripts

ADDRESS = "team@example.org"


def reproduce(options) -> str | None:
    relay_port = options.base_port + 199
    MockRelay(relay_port)
    with LocalCluster(options.base_port, ("--set", f"relay.address=127.0.0.1:{relay_port}")) as cluster:
        cluster.create_mailboxes([ADDRESS])
        if refusal := install_scripts(cluster, ADDRESS, {"team": "".join(f'redirect "m{index}@far.example";\n' for index in range(16))}):
            raise RuntimeError(refusal)
        version = cluster.set_filter("discard;")
        connection = cluster.open_smtp()
        for index in range(600 if options.control else 640):
            while connection.send_email([ADDRESS], build_email(f"m{index}"))[0][0] != "ok":
                connection = cluster.open_smtp()
        undo = cluster.run_undo(to=f"filter:{version}", filter="keep;")
        if undo["state"] != "committed" or undo["oversized_mailboxes"]:
            return f"the undo is {undo['state']}, and has not repaired the mailbox: {undo['error'] or undo['oversized_mailboxes']}"
        return None


run_reproduction(__doc__, reproduce)
