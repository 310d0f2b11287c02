#!/usr/bin/env python3
"""A user's script that ends with a runtime error still tracks its `duplicate` id, so the next email with it is discarded (client-8, FLT-2).

RFC 7352 section 3: the tracking list may be updated only if the script finishes successfully.
Trigger: the script tests `duplicate` and then includes a missing script. The user stores that script, and a second email has the same X-Ticket.
In the control, the `include` precedes the test, so the failed run never reaches the test.
Expected: the second email is filed into Archive.
"""

import contextlib
import sys

sys.dont_write_bytecode = True
from local_cluster import LocalCluster, run_reproduction
from outbox_support import SieveConnection, activate_script, deliver_email, list_subjects

ADDRESS = "ann@example.com"
TEST = 'if duplicate :header "X-Ticket" { discard; stop; }'
INCLUDE = 'include "folders";'


def reproduce(options) -> str | None:
    with LocalCluster(options.base_port, storage_node_count=1, shard_count=2) as cluster:
        cluster.create_mailboxes([ADDRESS])
        activate_script(cluster, ADDRESS, 'require ["duplicate", "include"];' + (INCLUDE + TEST if options.control else TEST + INCLUDE))
        deliver_email(cluster, ADDRESS, "first", "X-Ticket: 7\r\n")
        with contextlib.closing(SieveConnection(cluster, ADDRESS)) as connection:
            connection.put_script("folders", 'require "fileinto"; fileinto "Archive";')
        deliver_email(cluster, ADDRESS, "second", "X-Ticket: 7\r\n")
        subjects = list_subjects(cluster, ADDRESS)
        if subjects.get("INBOX") != ["first"]:
            raise RuntimeError(f"expected the failed run to keep the first email in INBOX, got {subjects}")
        return None if subjects.get("Archive") == ["second"] else f"the second email got 250 and was discarded; the folders are {subjects}"


if __name__ == "__main__":
    run_reproduction(__doc__, reproduce)
