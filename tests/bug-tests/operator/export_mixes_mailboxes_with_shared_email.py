#!/usr/bin/env python3
"""An export accepts another mailbox's backup of an earlier release if both mailboxes begin with the same email.

Trigger: two mailboxes on different shards get the same imported welcome email, and then their own mail. Release 0.1.0
exports the first. After the upgrade, the second is exported into that directory. With --control, there is no welcome email.
Expected (docs/guide/backup.md, "Backups"): a refusal, because the UID lists differ.
Got: it exits with 0, and a restore of the first mailbox gives that user the second user's mail.
"""

import argparse
import sys
import time

sys.dont_write_bytecode = True
from local_cluster import LAUNCHER, Cluster, SetupError, build_previous_release, create_email, run_script, wait_until

ADDRESS = "ann@example.org"
OTHER_ADDRESS = "bob@example.org"


def check_export(arguments: argparse.Namespace) -> str | None:
    with Cluster(arguments.base_port, launcher=build_previous_release(), shard_count=3) as cluster:
        mbox = cluster.write_file("welcome.mbox", "From admin@example.org Mon Jan  5 10:00:00 2026\nSubject: welcome\n\nHello.\n")
        for address, subject in ((ADDRESS, "for-ann"), (OTHER_ADDRESS, "only-for-bob")):
            cluster.create_mailboxes(address)
            if not arguments.control:
                cluster.run_json("mailbox", "import", address, "--mbox", mbox, "--folder", "INBOX")
            cluster.deliver_emails(address, create_email(subject))
            # Mailboxes that are created in the same second share their UIDVALIDITY.
            time.sleep(2)
        if len({cluster.send_request("GET", f"/mailboxes/{address}")[1]["shard"] for address in (ADDRESS, OTHER_ADDRESS)}) == 1:
            raise SetupError("the mailboxes share a shard, so their email ids differ")
        backup_directory = cluster.directory / "backup"
        cluster.run_json("mailbox", "export", ADDRESS, "--maildir", backup_directory)
        cluster.launcher = LAUNCHER
        cluster.upgrade_by_full_stop()
        wait_until(lambda: cluster.run_json("cluster", "status")["installation_id"], 120, "the installation id", interval=1)
        exit_status, result = cluster.run_command("mailbox", "export", OTHER_ADDRESS, "--maildir", backup_directory)
        if exit_status != 0:
            if "export into a new directory" not in str(result):
                raise SetupError(f"the export failed: {result}")
            return None
        cluster.run_json("mailbox", "import", ADDRESS, "--maildir", backup_directory)
        return f"the second export exited with 0, and the restored {ADDRESS} holds {cluster.list_subjects(ADDRESS)}"


run_script(check_export, 27400)
