#!/usr/bin/env python3
"""A commit without a revision applies a colleague's next undo if that was previewed in the console. Needs Chromium.

Trigger: an operator replays a repair. A colleague with the same token and address revises and commits it, and previews `discard;` in
the console. The first operator runs `undo commit`. With --control, the colleague previews it on the command line.
Expected (UND-5, docs/guide/undo.md): a refusal, because the committing session set the repair of an earlier undo.
Got: the console sends no Client-Session, so the unreviewed repair is committed, and removes the email.
"""

import argparse
import subprocess
import sys

sys.dont_write_bytecode = True
from console_browser import open_console
from local_cluster import LAUNCHER, Cluster, SetupError, create_email, run_script, wait_until

ADDRESS = "ann@example.org"


def run_in_new_session(cluster: Cluster, *arguments: object) -> None:
    command = [LAUNCHER, *map(str, arguments), "--cluster", str(cluster.cluster_directory)]
    subprocess.run(command, stdin=subprocess.DEVNULL, capture_output=True, start_new_session=True, timeout=120, check=True)


def check_commit(arguments: argparse.Namespace) -> str | None:
    with Cluster(arguments.base_port, storage_node_count=1) as cluster:
        cluster.create_mailboxes(ADDRESS)
        version = cluster.set_filter('require "fileinto"; fileinto "Junk";')
        cluster.deliver_emails(ADDRESS, create_email("invoice"))
        cluster.run_json("undo", "rewind", "--to", f"filter:{version}")
        cluster.run_json("undo", "repair", "--filter", cluster.write_file("reviewed.sieve", "keep;"))
        cluster.run_json("undo", "replay")
        run_in_new_session(cluster, "undo", "repair", "--filter", cluster.write_file("revised.sieve", "# revised\nkeep;"))
        run_in_new_session(cluster, "undo", "replay")
        run_in_new_session(cluster, "undo", "commit", "--revision", cluster.run_json("undo", "report")["repair_revision"])
        version = cluster.set_filter("# later\nkeep;")
        cluster.deliver_emails(ADDRESS, create_email("contract"))
        if arguments.control:
            run_in_new_session(cluster, "undo", "rewind", "--to", f"filter:{version}")
            run_in_new_session(cluster, "undo", "repair", "--filter", cluster.write_file("other.sieve", "discard;"))
            run_in_new_session(cluster, "undo", "replay")
        else:
            with open_console(cluster) as browser:
                browser.click_control("Rewind to here")
                browser.open_view("repair")
                browser.replace_text("//textarea", "discard;")
                browser.click_control("Replay and preview")
        wait_until(lambda: cluster.run_json("undo", "status")["state"] == "replayed", 30, "the second replay")
        exit_status, result = cluster.run_command("undo", "commit")
        if exit_status != 0 and "Nothing was committed" not in str(result):
            raise SetupError(f"the commit failed: {result}")
        return None if exit_status else f"{result['id']} was committed, and the mailbox holds {cluster.list_subjects(ADDRESS)}"


run_script(check_commit, 27200)
