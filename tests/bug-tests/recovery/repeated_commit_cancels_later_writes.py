#!/usr/bin/env python3
"""The repeat of a lost `--cancel-client` undo cancels writes from after that undo's commit (gaps-3; P1, UND-3, UND-11).

Trigger:  storage3 is killed. An undo with `--cancel-client 127.0.0.1` is committed. The shard is recovered from storage3.
          A client at that address appends an email, before the coordinator, which is recovered from storage1, reaches the shard.
          With --control, the shard is recovered from storage1 too.
Expected: the email stays, because the undo had ended before it was appended.
Got:      the coordinator repeats the undo without an end, and the email disappears.
"""

import argparse
import contextlib
import sys
import time

sys.dont_write_bytecode = True
from cluster_harness import Cluster, SetupError, log_progress, poll_until, run_main
from undo_recovery_support import recover_group, recover_shard_before_catch_up

ADDRESS = "user@example.org"


def list_subjects(cluster: Cluster, folder: str, address: str = ADDRESS) -> list[bytes]:
    with cluster.open_session(address) as session:
        session.select(folder, readonly=True)
        _, data = session.uid("FETCH", "1:*", "(BODY.PEEK[HEADER.FIELDS (SUBJECT)])")
        return [item[1].strip() for item in data if isinstance(item, tuple)]


def run_scenario(arguments: argparse.Namespace) -> str | None:
    with Cluster(arguments.base_port) as cluster:
        cluster.start_cluster()
        cluster.create_mailboxes([ADDRESS])
        cluster.deliver_email(ADDRESS, "first")
        cluster.run_command("snapshot", "create", "before")
        with cluster.open_session(ADDRESS) as session:
            session.select("INBOX")
            session.uid("STORE", "1", "+FLAGS", r"(\Deleted)")
            session.expunge()
        time.sleep(1)
        cluster.kill_nodes(3)
        cluster.run_command("undo", "run", "--to", "snapshot:before", "--cancel-client", "127.0.0.1", "--yes")
        cluster.kill_nodes(1, 2)
        cluster.start_after_reboot(1, 3)
        cluster.wait_until_leaderless(1, 3)
        recover_group(cluster, "coordinator", 1)
        with recover_shard_before_catch_up(cluster, 0, 3) if not arguments.control else contextlib.nullcontext():
            if arguments.control:
                recover_group(cluster, "0", 1)
            cluster.read_inbox(ADDRESS)
            with cluster.open_session(ADDRESS) as session:
                if session.append("Sent", None, None, b"Subject: appended\r\n\r\nBody.\r\n")[0] != "OK":
                    raise SetupError("APPEND was refused")
        poll_until(lambda: "first" in cluster.read_inbox(ADDRESS).values(), 30)
        time.sleep(2)
        subjects = {folder: list_subjects(cluster, folder) for folder in ("INBOX", "Sent", "Junk", "Trash")}
        log_progress(f"folders: {subjects}")
        return None if b"Subject: appended" in subjects["Sent"] else "the acknowledged APPEND has been cancelled"


if __name__ == "__main__":
    run_main(run_scenario, __doc__, 22400)
