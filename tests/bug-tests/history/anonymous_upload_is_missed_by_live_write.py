#!/usr/bin/env python3
"""A live write misses an equal email without a Message-ID, so deleted mail returns and `undo verify` fails (rules-5).

Trigger: such an email is misfiled into Junk, the user opens it and uploads it to Sent, and a repair moves it to INBOX. A client then moves
it to Trash by its old UID. A later, empty undo is verified.
  crowded:  64 newer emails without a Message-ID have the same body size. In the control there are 32.
  upgraded: release 0.4.0 stored both emails. In the control this release did.
Expected: the email stays in Trash, and the verification passes. Got: it returns to INBOX, and the verification lists the mailbox.
"""

import argparse
import os
import subprocess
import sys

sys.dont_write_bytecode = True
from local_cluster import build_email, parse_fetch, run_reproduction
from rules_support import Mailbox, create_cluster, create_snapshot, list_differences, upgrade_cluster


def reproduce_bug(options: argparse.Namespace) -> str | None:
    cluster = create_cluster(options.base_port)
    launcher = cluster.launcher
    is_upgraded = options.scenario == "upgraded" and not options.control
    if is_upgraded:
        cluster.launcher = (os.environ.get("PREVIOUS_LAUNCHER")
                            or subprocess.check_output([".ci/build-previous-release", "0.4.0"], text=True).splitlines()[-1])
    with cluster:
        mailbox = Mailbox(cluster)
        point = create_snapshot(cluster)
        cluster.set_filter('require "fileinto"; fileinto "Junk";')
        outcome, reply = cluster.open_smtp().send_email([mailbox.address], build_email("alert", identity="received"))[0]
        if outcome != "ok":
            raise RuntimeError(f"the delivery got {reply}")
        session = cluster.open_imap(mailbox.address)
        session.require_ok("SELECT Junk")
        content = parse_fetch(session.require_ok("FETCH 1 BODY.PEEK[]").lines[0])["content"]
        session.require_ok("APPEND Sent", content)
        session.require_ok("STORE 1 +FLAGS (\\Seen)")
        for index in range(0 if options.scenario == "upgraded" else 32 if options.control else 64):
            session.require_ok("APPEND Archive", build_email(f"n{index:04}", identity="received"))
        session.close()
        if is_upgraded:
            upgrade_cluster(cluster, launcher)
        mailbox.commit_undo(point, filter="keep;")
        mailbox.run_commands("SELECT Junk", "UID MOVE 1 Trash")
        folders = [folder for folder, subject in mailbox.list_emails() if subject == "alert"]
        differences = list_differences(cluster, mailbox.commit_undo(point))
        if differences or folders != ["Sent", "Trash"]:
            return f"the email was in {folders}, and the verification lists {differences}"
        return None


if __name__ == "__main__":
    run_reproduction(__doc__, reproduce_bug, ("crowded", "upgraded"))
