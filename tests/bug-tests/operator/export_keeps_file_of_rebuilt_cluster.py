#!/usr/bin/env python3
"""After a cluster is rebuilt from its backup, the next export takes an old file for another email, and exits with 0.

Trigger: INBOX holds a burst of alerts of equal size and date, and is exported. The cluster is lost and created anew.
New mail arrives before the restore, so the restored emails get higher UIDs and EMAILIDs. The next export goes to the
same directory. With --control, it goes to a new one.
Expected (MIG-5): each file that the UID list names has the bytes of its message, or the export refuses the directory.
Got: a file's name (date, EMAILID, UID, size) now stands for another email, and the export keeps the old bytes.
"""

import argparse
import sys
import tempfile
from pathlib import Path

sys.dont_write_bytecode = True
from local_cluster import Cluster, create_email, run_script

ADDRESS = "ann@example.org"
ALERT_COUNT = 9


def check_export(arguments: argparse.Namespace) -> str | None:
    with tempfile.TemporaryDirectory() as name:
        backup_directory = Path(name, "backup")
        with Cluster(arguments.base_port, storage_node_count=1) as cluster:
            cluster.create_mailboxes(ADDRESS)
            mbox = "".join(f"From bob Mon Jan  4 10:00:00 2021\nSubject: host{index} is down\n\nalert\n\n" for index in range(ALERT_COUNT))
            cluster.run_json("mailbox", "import", ADDRESS, "--mbox", cluster.write_file("alerts.mbox", mbox))
            cluster.run_json("mailbox", "export", ADDRESS, "--maildir", backup_directory)
        with Cluster(arguments.base_port, storage_node_count=1) as cluster:
            cluster.create_mailboxes(ADDRESS)
            cluster.deliver_emails(ADDRESS, create_email("new"))
            cluster.run_json("mailbox", "import", ADDRESS, "--maildir", backup_directory)
            directory = Path(name, "other") if arguments.control else backup_directory
            exit_status, result = cluster.run_command("mailbox", "export", ADDRESS, "--maildir", directory)
            print(exit_status, result)
            if exit_status != 0:
                return None if "export into a new directory" in str(result) else f"the export failed: {result}"
            emails = {message["uid"]: message["email"] for message in cluster.open_session(ADDRESS).read_folder("INBOX")[1]}
        entries = [line.split(" :") for line in (directory / "dovecot-uidlist").read_text().splitlines()[1:]]
        wrong_uids = [uid for uid, base_name in entries if next(directory.glob(f"cur/{base_name}:*")).read_bytes() != emails[int(uid)]]
        return f"exit status 0, and the files of the UIDs {wrong_uids} hold other emails" if wrong_uids else None


run_script(check_export, 27200)
