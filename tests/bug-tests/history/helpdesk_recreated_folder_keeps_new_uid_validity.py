#!/usr/bin/env python3
"""A folder does not get its UIDVALIDITY back if the cancelled client had also reused its name (helpdesk-6).

Trigger: a client empties a folder with DELETE and CREATE, and an undo cancels that client. In `deleted`, it deletes the folder once more.
Control: it only deletes the folder.
Expected: "It has its old name, its UIDVALIDITY and its mail again" (docs/guide/what-users-see.md).
Got: the UIDVALIDITY of the cancelled client's folder.
"""

import argparse
import re
import sys

sys.dont_write_bytecode = True
from local_cluster import build_email, run_reproduction
from rules_support import Mailbox, create_cluster, create_snapshot


def read_uid_validity(mailbox: Mailbox) -> int:
    lines = mailbox.cluster.open_imap(mailbox.address).require_ok("STATUS Projects (UIDVALIDITY)").lines
    return int(re.search(rb"UIDVALIDITY (\d+)", b"".join(lines))[1])


def reproduce_bug(options: argparse.Namespace) -> str | None:
    with create_cluster(options.base_port) as cluster:
        mailbox = Mailbox(cluster)
        mailbox.run_commands("CREATE Projects", ("APPEND Projects", build_email("contract")))
        expected = read_uid_validity(mailbox)
        point = create_snapshot(cluster)
        command_count = 1 if options.control else 3 if options.scenario == "deleted" else 2
        mailbox.run_intruder_commands(*("DELETE Projects", "CREATE Projects", "DELETE Projects")[:command_count])
        mailbox.cancel_intruder(point)
        if (emails := mailbox.list_emails()) != [("Projects", "contract")]:
            return f"after the undo, the mailbox holds {emails}"
        actual = read_uid_validity(mailbox)
        return None if actual == expected else f"the UIDVALIDITY of Projects is {actual}; expected {expected}"


if __name__ == "__main__":
    run_reproduction(__doc__, reproduce_bug, ("created", "deleted"))
