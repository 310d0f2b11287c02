#!/usr/bin/env python3
"""After an upgrade, cancelling a flag removes read and archived mail that an undo of release 0.4.0 had kept (UPG-2, RUL-2).

PREVIOUS_LAUNCHER names an existing build of 0.4.0.

Trigger: on 0.4.0, the user deletes an email, and an import brings it back. The user reads it and moves it to Archive, and another
client adds a keyword. An undo cancels the import, and keeps the email. After the upgrade, a second undo cancels that client.
Control: no upgrade.
Expected: the email stays, without the keyword. Got: it is in no folder.
"""

import argparse
import os
import subprocess
import sys
import tempfile
from pathlib import Path

sys.dont_write_bytecode = True
from local_cluster import build_email, parse_fetch, run_reproduction
from rules_support import Mailbox, create_cluster, create_snapshot, upgrade_cluster


def import_email(mailbox: Mailbox, content: bytes) -> str:
    with tempfile.TemporaryDirectory() as directory:
        for name in ("cur", "new", "tmp"):
            Path(directory, name).mkdir()
        Path(directory, "cur", "1700000000.1.host:2,").write_bytes(content)
        result = mailbox.cluster.run_command("mailbox", "import", mailbox.address, "--maildir", directory)
    if result.returncode:
        raise RuntimeError(f"`mailbox import` exited with {result.returncode}: {result.stderr}")
    return max(mailbox.cluster.call_api("GET", "/operations")["operations"], key=lambda entry: entry["time"])["operation_id"]


def reproduce_bug(options: argparse.Namespace) -> str | None:
    cluster = create_cluster(options.base_port)
    previous = os.environ.get("PREVIOUS_LAUNCHER") or subprocess.check_output([".ci/build-previous-release", "0.4.0"], text=True).splitlines()[-1]
    launcher, cluster.launcher = cluster.launcher, previous
    with cluster:
        mailbox = Mailbox(cluster)
        point = create_snapshot(cluster)
        mailbox.run_commands(("APPEND INBOX", build_email("contract")))
        session = cluster.open_imap(mailbox.address)
        session.require_ok("SELECT INBOX")
        content = parse_fetch(session.require_ok("FETCH 1 BODY.PEEK[]").lines[0])["content"]
        mailbox.expunge_first_message("INBOX")
        operation_id = import_email(mailbox, content)
        mailbox.run_commands("SELECT INBOX", "FETCH 1 BODY[]", "MOVE 1 Archive")
        mailbox.run_intruder_commands("SELECT Archive", "STORE 1 +FLAGS (Hacked)")
        mailbox.commit_undo(point, cancel_operations=[operation_id])
        if (before := mailbox.list_emails()) != [("Archive", "contract")]:
            raise RuntimeError(f"after the first undo, the mailbox holds {before}")
        if not options.control:
            upgrade_cluster(cluster, launcher)
        mailbox.cancel_intruder(point)
        if mailbox.list_emails():
            return None
        mailbox.restore_mail()
        return f"the second undo left nothing of {before}; `mailbox restore` gives {mailbox.list_emails()}"


if __name__ == "__main__":
    run_reproduction(__doc__, reproduce_bug)
