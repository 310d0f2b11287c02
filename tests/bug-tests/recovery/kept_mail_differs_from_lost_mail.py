#!/usr/bin/env python3
"""The kept Maildir omits lost mail that a filter discarded, and duplicates mail that was not lost (gaps-6, -7; P2, FIL-3).

Trigger:  storage3 is killed, and an email arrives. The shard is recovered by force from storage3. The other nodes return and
          are discarded, and the operator imports the kept Maildir.
          discarded: a wrong filter discards that email. duplicated: an email that storage3 has is in a folder with a
          non-ASCII name. With --control, the filter keeps all mail and the folder's name is ASCII.
Expected: each email is in the mailbox once.
Got:      the discarded email is erased on all nodes. The other email is in its folder and in `Recovered`.
"""

import argparse
import sys
import time

sys.dont_write_bytecode = True
from cluster_harness import Cluster, log_progress, run_main, wait_until
from forced_recovery_loses_filter import ADDRESS, set_filter


def list_folders_with_subject(cluster: Cluster, subject: str) -> list[str]:
    with cluster.open_session(ADDRESS) as session:
        names = [line.decode().split('"/" ')[1] for line in session.list()[1]]
        return [name for name in names
                if session.select(name, readonly=True)[0] == "OK" and session.uid("SEARCH", "SUBJECT", subject)[1][0]]


def run_scenario(arguments: argparse.Namespace) -> str | None:
    scenario = None if arguments.control else arguments.scenario
    with Cluster(arguments.base_port) as cluster:
        cluster.start_cluster()
        cluster.create_mailboxes([ADDRESS])
        set_filter(cluster, "discard;" if scenario == "discarded" else "keep;")
        folder = "Entw&APw-rfe" if scenario == "duplicated" else "Entwuerfe"
        with cluster.open_session(ADDRESS) as session:
            session.create(folder)
            session.append(folder, None, None, b"Subject: shared\r\n\r\nBody.\r\n")
        time.sleep(1)
        cluster.kill_nodes(3)
        cluster.deliver_email(ADDRESS, "lost")
        cluster.kill_nodes(1, 2)
        cluster.start_node(3)
        cluster.force_recovery(3)
        for number in (1, 2):
            cluster.start_node(number)
        wait_until(lambda: cluster.describe_status().count("shard 0: its history conflicts") == 2, 60, "the conflicts")
        cluster.run_command("cluster", "force-recover", "--accept-data-loss")
        cluster.wait_until_healthy()
        for maildir in cluster.directory.glob("storage*/shards/kept/*/*"):
            cluster.run_command("mailbox", "import", ADDRESS, "--maildir", maildir)
        if scenario == "discarded":
            (cluster.directory / "filter.sieve").write_text("keep;")
            cluster.run_command("undo", "run", "--to", "filter:1", "--filter", cluster.directory / "filter.sieve", "--yes")
        folders = {subject: list_folders_with_subject(cluster, subject) for subject in ("shared", "lost")}
        log_progress(f"folders by subject: {folders}")
        return None if all(len(names) == 1 for names in folders.values()) else f"the emails are in these folders: {folders}"


if __name__ == "__main__":
    run_main(run_scenario, __doc__, 22400,
             lambda parser: parser.add_argument("--scenario", choices=("discarded", "duplicated"), default="discarded"))
