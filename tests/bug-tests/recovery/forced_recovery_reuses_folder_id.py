#!/usr/bin/env python3
"""A forced recovery gives the MAILBOXID of a lost folder to another folder (gaps-5; IMP-1, RFC 8474 section 4).

Trigger:  storage3 is killed, and a client creates a folder. The shard is recovered by force from storage3, and the client
          creates another folder. With --control, storage3 has the first folder.
Expected: the two folders have different MAILBOXIDs.
Got:      they have the same one, which tells a client that the first was renamed.
"""

import argparse
import re
import sys
import time

sys.dont_write_bytecode = True
from cluster_harness import Cluster, run_main

ADDRESS = "user@example.org"


def create_folder(cluster: Cluster, name: str) -> str:
    """Returns the new folder's MAILBOXID."""
    cluster.read_inbox(ADDRESS)
    with cluster.open_session(ADDRESS) as session:
        return re.findall(r"MAILBOXID \((\w+)\)", str(session.create(name)))[0]


def run_scenario(arguments: argparse.Namespace) -> str | None:
    with Cluster(arguments.base_port) as cluster:
        cluster.start_cluster()
        cluster.create_mailboxes([ADDRESS])
        time.sleep(1)
        if not arguments.control:
            cluster.kill_nodes(3)
        first_id = create_folder(cluster, "First")
        time.sleep(1)
        cluster.kill_nodes(*cluster.list_running_nodes())
        cluster.start_node(3)
        cluster.force_recovery(3)
        return f"both folders have the MAILBOXID {first_id}" if create_folder(cluster, "Second") == first_id else None


if __name__ == "__main__":
    run_main(run_scenario, __doc__, 22400)
