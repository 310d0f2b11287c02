#!/usr/bin/env python3
"""An undo to an adopted filter omits what a client did between a shard's recovery and the adoption (epoch-3; UND-2, UND-11).

Trigger:  storage3 is killed, and the operator sets a filter. Shard 0 and the coordinator are recovered from storage3. A client expunges
          an email on shard 0. Shard 1 is recovered from storage1, the filter is adopted, and the client expunges a second email.
          With --control, the undo rewinds to a snapshot that was created after the filter, and was lost and adopted with it.
Expected: `undo run --to filter:1 --cancel-client 127.0.0.1` restores both emails.
Got:      it is committed without an error, and the first email stays deleted.
"""

import argparse
import sys
import time

sys.dont_write_bytecode = True
from cluster_harness import Cluster, SetupError, run_main, wait_until
from undo_recovery_support import recover_group, restart_without_quorum, run_with_script

ADDRESSES = [f"user{index}@example.org" for index in range(8)]


def expunge_first_message(cluster: Cluster, address: str) -> None:
    message_count = len(cluster.read_inbox(address))
    with cluster.open_session(address) as session:
        session.select("INBOX")
        session.store("1", "+FLAGS", r"(\Deleted)")
        session.expunge()
    if len(cluster.read_inbox(address)) != message_count - 1:
        raise SetupError("the message was not expunged")


def run_scenario(arguments: argparse.Namespace) -> str | None:
    with Cluster(arguments.base_port, shard_count=2) as cluster:
        cluster.start_cluster()
        cluster.create_mailboxes(ADDRESSES)
        address = next(address for address in ADDRESSES if cluster.run_command("mailbox", "show", address)[1]["shard"] == 0)
        subjects = cluster.deliver_emails(address, "invoice", 2)
        time.sleep(1)
        cluster.kill_nodes(3)
        run_with_script(cluster, "keep;", "filter", "set")
        cluster.run_command("snapshot", "create", "after-filter")
        restart_without_quorum(cluster)
        recover_group(cluster, "coordinator", 3)
        recover_group(cluster, "0", 3)
        expunge_first_message(cluster, address)
        recover_group(cluster, "1", 1)
        wait_until(lambda: cluster.run_command("filter", "show", "1", check=False)[0] == 0, 60, "the adoption of the filter")
        time.sleep(5)
        expunge_first_message(cluster, address)
        point = "snapshot:after-filter" if arguments.control else "filter:1"
        cluster.run_command("undo", "run", "--yes", "--to", point, "--cancel-client", "127.0.0.1")
        missing = sorted(subjects - set(cluster.read_inbox(address).values()))
        return f"the undo to {point} is committed, and {missing} stays deleted" if missing else None


if __name__ == "__main__":
    run_main(run_scenario, __doc__, 22400)
