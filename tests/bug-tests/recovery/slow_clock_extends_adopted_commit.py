#!/usr/bin/env python3
"""An adopted commit cancels writes from after a recovery whose survivor had a slow clock (adopt-1; P1, UND-3, REP-13).

Trigger:  storage3 is killed. An undo with `--cancel-client 127.0.0.1` is committed. storage3 starts alone with a clock that is
          10 minutes behind (needs libfaketime), and shard 0 and the coordinator are recovered from it. A client at that address
          appends an email. Then the other nodes return, and shard 1 has the commit. With --control, the clock is right.
Expected: the email stays, because the undo had ended before it was appended.
Got:      shard 0 repeats the adopted commit without an end, and the email disappears.
"""

import argparse
import sys
import time

sys.dont_write_bytecode = True
from cluster_harness import Cluster, SetupError, log_progress, run_main, wait_until
from repeated_commit_cancels_later_writes import list_subjects
from undo_recovery_support import list_undo_states
from wrong_clocks_stamp_mail import create_wrong_clock_environment

ADDRESSES = [f"user{index}@example.org" for index in range(8)]


def run_scenario(arguments: argparse.Namespace) -> str | None:
    with Cluster(arguments.base_port, shard_count=2) as cluster:
        cluster.start_cluster()
        cluster.create_mailboxes(ADDRESSES)
        address = next(address for address in ADDRESSES if cluster.run_command("mailbox", "show", address)[1]["shard"] == 0)
        cluster.deliver_email(address, "first")
        cluster.run_command("snapshot", "create", "before")
        with cluster.open_session(address) as session:
            session.select("INBOX")
            session.uid("STORE", "1", "+FLAGS", r"(\Deleted)")
            session.expunge()
        time.sleep(1)
        cluster.kill_nodes(3)
        cluster.run_command("undo", "run", "--to", "snapshot:before", "--cancel-client", "127.0.0.1", "--yes")
        cluster.kill_nodes(1, 2)
        cluster.start_node(3, environment=None if arguments.control else create_wrong_clock_environment() | {"FAKETIME": "-10m"})
        cluster.wait_until_leaderless(3)
        cluster.run_command("cluster", "force-recover", "--accept-data-loss", "--accept-single-copy", "--group", "0", "--group", "coordinator")
        cluster.deliver_email(address, "after-recovery")
        with cluster.open_session(address) as session:
            if session.append("Sent", None, None, b"Subject: appended\r\n\r\nBody.\r\n")[0] != "OK":
                raise SetupError("APPEND was refused")
        cluster.start_node(1)
        cluster.start_node(2)
        wait_until(lambda: "first" in cluster.read_inbox(address).values(), 90, "the adopted commit on shard 0")
        subjects = {folder: list_subjects(cluster, folder, address) for folder in ("INBOX", "Sent", "Junk", "Trash")}
        log_progress(f"undos: {list_undo_states(cluster)}; folders: {subjects}")
        return None if b"Subject: appended" in subjects["Sent"] else "the acknowledged APPEND has been cancelled"


if __name__ == "__main__":
    run_main(run_scenario, __doc__, 22400)
