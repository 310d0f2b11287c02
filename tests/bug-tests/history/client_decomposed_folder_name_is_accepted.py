#!/usr/bin/env python3
"""CREATE stores a folder name that is not in Unicode NFC, and a script's `fileinto` then misses the folder (client-7, IMP-1).

RFC 9051 5.1 requires a server to refuse such a name, or to convert it to NFC.
Trigger: an IMAP4rev2 client creates a folder whose name ends with "e" and U+0301. The user's script names it with U+00E9. In the control, both use U+00E9.
Expected: CREATE is refused, or the email arrives in that folder.
"""

import sys

sys.dont_write_bytecode = True
from local_cluster import LocalCluster, run_reproduction
from outbox_support import activate_script, deliver_email, list_subjects

ADDRESS = "ann@example.com"
COMPOSED_NAME = "Caf\u00e9"
DECOMPOSED_NAME = "Cafe\u0301"


def reproduce(options) -> str | None:
    with LocalCluster(options.base_port, storage_node_count=1, shard_count=2) as cluster:
        cluster.create_mailboxes([ADDRESS])
        session = cluster.open_imap(ADDRESS)
        session.require_ok("ENABLE IMAP4rev2")
        if session.execute(f'CREATE "{COMPOSED_NAME if options.control else DECOMPOSED_NAME}"').outcome == "refused":
            return None
        activate_script(cluster, ADDRESS, f'require "fileinto"; fileinto "{COMPOSED_NAME}";')
        deliver_email(cluster, ADDRESS, "menu")
        if (subjects := list_subjects(cluster, ADDRESS)) == {"Caf&AOk-": ["menu"]}:
            return None
        second_reply = session.execute(f'CREATE "{COMPOSED_NAME}"')
        return f"the folders with mail are {subjects}; CREATE of the composed name answers {second_reply.text}"


if __name__ == "__main__":
    run_reproduction(__doc__, reproduce)
