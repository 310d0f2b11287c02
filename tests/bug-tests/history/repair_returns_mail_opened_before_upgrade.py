#!/usr/bin/env python3
"""A repair returns misfiled mail that the user opened and moved to Trash under release 0.1.0 (trash-diff).

Trigger: on release 0.1.0, the user opens an email in Junk and moves it to Trash. The cluster is upgraded, and a repair files the email into INBOX.
Control: the cluster runs this release throughout.
Expected: the email stays in Trash. Got: it is in INBOX.
"""

import argparse
import subprocess
import sys

sys.dont_write_bytecode = True
from local_cluster import run_reproduction
from rules_support import Mailbox, create_cluster, create_snapshot, upgrade_cluster


def reproduce_bug(options: argparse.Namespace) -> str | None:
    cluster = create_cluster(options.base_port)
    launcher = cluster.launcher
    if not options.control:
        cluster.launcher = subprocess.check_output([".ci/build-previous-release", "0.1.0"], text=True).splitlines()[-1]
    with cluster:
        mailbox = Mailbox(cluster)
        point = create_snapshot(cluster)
        cluster.set_filter('require "fileinto"; fileinto "Junk";')
        mailbox.deliver_email("offer")
        mailbox.run_commands("SELECT Junk", "FETCH 1 BODY[]", "MOVE 1 Trash")
        if not options.control:
            upgrade_cluster(cluster, launcher)
        mailbox.commit_undo(point, filter="keep;")
        emails = mailbox.list_emails()
        return None if emails == [("Trash", "offer")] else f"after the repair, the mailbox holds {emails}"


if __name__ == "__main__":
    run_reproduction(__doc__, reproduce_bug)
