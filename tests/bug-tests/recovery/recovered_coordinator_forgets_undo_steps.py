#!/usr/bin/env python3
"""A coordinator that is recovered from a stale replica contradicts the shard's undo (faults-1, faults-2).

Trigger:  storage3 is killed after the replay of a repair that discards all mail. The operator replaces it by one that keeps the
          mail and replays it; with `--scenario committed`, commits it and aborts a second undo. The coordinator is recovered
          from storage3, and the shard from storage1. With --control, both are recovered from storage1.
Expected: a commit applies the revision that it names or is refused, a committed undo is listed as such, and a new undo works.
Got:      the shard committed another revision, or refused the commit for good.
"""

import argparse
import sys
import time

sys.dont_write_bytecode = True
from cluster_harness import Cluster, log_progress, run_main

ADDRESS = "user@example.org"


def run_with_script(cluster: Cluster, source: str, *arguments: str) -> dict:
    path = cluster.directory / "filter.sieve"
    path.write_text(source)
    return cluster.run_command(*arguments, path)[1]


def replay_repair(cluster: Cluster, source: str) -> int:
    run_with_script(cluster, source, "undo", "repair", "--filter")
    return cluster.run_command("undo", "replay")[1]["repair_revision"]


def run_scenario(arguments: argparse.Namespace) -> str | None:
    with Cluster(arguments.base_port) as cluster:
        cluster.start_cluster()
        cluster.create_mailboxes([ADDRESS])
        run_with_script(cluster, 'require "fileinto"; fileinto "Junk";', "filter", "set")
        cluster.deliver_email(ADDRESS, "invoice")
        cluster.run_command("undo", "rewind", "--to", "filter:1")
        replaced_revision = replay_repair(cluster, "discard;")
        time.sleep(1)
        cluster.kill_nodes(3)
        cluster.run_command("snapshot", "create", "lost")
        replay_repair(cluster, "keep;")
        if arguments.scenario == "committed":
            cluster.run_command("undo", "commit")
            cluster.run_command("undo", "rewind", "--to", "filter:1")
            cluster.run_command("undo", "abort")
        cluster.kill_nodes(1, 2)
        cluster.start_after_reboot(1, 3)
        cluster.wait_until_leaderless(1, 3)
        for group, number in (("coordinator", 1 if arguments.control else 3), ("0", 1)):
            cluster.run_command("cluster", "force-recover", "--accept-data-loss", "--group", group, "--from", f"storage{number}")
        time.sleep(5)
        if cluster.run_command("snapshot", "create", "lost", check=False)[0] == 0:
            return "the name of a snapshot that the shard has was accepted again"
        states = [undo["state"] for undo in cluster.run_command("undo", "list")[1]["undos"]]
        log_progress(f"the undos are {states}: {cluster.run_command('undo', 'status')[1].get('error')}")
        if arguments.scenario == "committed" and states != ["committed", "aborted"]:
            return f"the shard has committed u1 and aborted u2, but the undos are {states}"
        if arguments.scenario == "replaced":
            if cluster.run_command("undo", "commit", "--revision", replaced_revision, check=False)[0] == 0:
                return f"the replaced revision {replaced_revision} was reported as committed"
            cluster.run_command("undo", "commit", "--revision", replay_repair(cluster, "keep;"))
        if "invoice" not in cluster.read_inbox(ADDRESS).values():
            return "the email is not in INBOX"
        cluster.run_command("undo", "verify")
        cluster.run_command("undo", "run", "--yes", "--to", "filter:1", "--revert-undo", "u1")
        cluster.run_command("undo", "run", "--yes", "--to", "snapshot:lost")
        return "the revert left the email in INBOX" if "invoice" in cluster.read_inbox(ADDRESS).values() else None


if __name__ == "__main__":
    run_main(run_scenario, __doc__, 22400,
             lambda parser: parser.add_argument("--scenario", choices=("replaced", "committed"), default="replaced"))
