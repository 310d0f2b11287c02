#!/usr/bin/env python3
"""A commit without a revision applies a colleague's next undo if the colleague revised and committed the previous one.

Trigger: an operator replays a repair. Another login session with the same token sets that repair again, commits it, and replays
`discard;` in a second undo. The first operator runs `undo commit`. With --control, the first repair is committed unrevised.
Expected (UND-5, docs/guide/undo.md): a refusal, because the committing session set the repair of an earlier undo.
Got: the unreviewed repair is committed, and removes the email.
"""

import argparse
import subprocess
import sys

sys.dont_write_bytecode = True
from local_cluster import LAUNCHER, Cluster, SetupError, create_email, run_script

ADDRESS = "ann@example.org"


def run_in_new_session(cluster: Cluster, *arguments: object) -> None:
    command = [LAUNCHER, *map(str, arguments), "--cluster", str(cluster.cluster_directory)]
    result = subprocess.run(command, stdin=subprocess.DEVNULL, capture_output=True, start_new_session=True, timeout=120)
    if result.returncode != 0:
        raise SetupError(f"{arguments} exited with {result.returncode}: {result.stderr!r}")


def check_commit(arguments: argparse.Namespace) -> str | None:
    with Cluster(arguments.base_port, storage_node_count=1) as cluster:
        cluster.create_mailboxes(ADDRESS)
        version = cluster.set_filter('require "fileinto"; fileinto "Junk";')
        point = f"filter:{version}"
        cluster.deliver_emails(ADDRESS, create_email("invoice"))
        cluster.run_json("undo", "rewind", "--to", point)
        cluster.run_json("undo", "repair", "--filter", cluster.write_file("reviewed.sieve", "keep;"))
        cluster.run_json("undo", "replay")
        if not arguments.control:
            run_in_new_session(cluster, "undo", "repair", "--filter", cluster.write_file("revised.sieve", "# revised\nkeep;"))
            run_in_new_session(cluster, "undo", "replay")
        run_in_new_session(cluster, "undo", "commit", "--revision", cluster.run_json("undo", "report")["repair_revision"])
        run_in_new_session(cluster, "undo", "rewind", "--to", point)
        run_in_new_session(cluster, "undo", "repair", "--filter", cluster.write_file("other.sieve", "discard;"))
        run_in_new_session(cluster, "undo", "replay")
        exit_status, result = cluster.run_command("undo", "commit")
        if exit_status != 0 and "Nothing was committed" not in str(result):
            raise SetupError(f"the commit failed: {result}")
        return None if exit_status else f"{result['id']} was committed, and the mailbox holds {cluster.list_subjects(ADDRESS)}"


run_script(check_commit, 27200)
