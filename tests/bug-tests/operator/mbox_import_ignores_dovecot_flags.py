#!/usr/bin/env python3
"""An mbox import drops Dovecot's flags of an email that Thunderbird once uploaded.

Trigger: an email begins with a stale `X-Mozilla-Status: 0000`. Dovecot or mutt has since appended `Status: RO` and
`X-Status: AF`. With --control, the email has no X-Mozilla-Status.
Expected (MIG-2): the message is seen, answered and flagged.
Got: exit status 0 without a warning, and the message has no flags.
"""

import sys

sys.dont_write_bytecode = True
from local_cluster import Cluster, run_script

ADDRESS = "ann@example.org"
MBOX = "From bob Mon Jan  4 10:00:00 2021\n%sReceived: by mx\nSubject: uploaded\nX-UID: 4\nStatus: RO\nX-Status: AF\n\nbody\n\n"
EXPECTED_FLAGS = ["\\Answered", "\\Flagged", "\\Seen"]


def check_import(arguments):
    with Cluster(arguments.base_port, storage_node_count=1) as cluster:
        cluster.create_mailboxes(ADDRESS)
        mbox = cluster.write_file("inbox.mbox", MBOX % ("" if arguments.control else "X-Mozilla-Status: 0000\n"))
        print(cluster.run_json("mailbox", "import", ADDRESS, "--mbox", mbox))
        flags = cluster.open_session(ADDRESS).read_folder("INBOX")[1][0]["flags"]
        return None if flags == EXPECTED_FLAGS else f"expected the flags {EXPECTED_FLAGS}, got {flags}"


run_script(check_import, 27200)
