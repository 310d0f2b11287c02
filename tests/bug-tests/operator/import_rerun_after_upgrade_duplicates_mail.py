#!/usr/bin/env python3
"""An import that release 0.2.0 made, and this release repeats, stores every message again that the user has moved.

Trigger: a cluster of 0.2.0 imports a Maildir and a Takeout mbox. The user moves the messages to Archive. The cluster is
upgraded, and both imports run again. With --control, the upgrade precedes the first imports.
Expected: the reruns add nothing, because the messages were imported within the last 7 days (MIG-4).
Got: exit status 0 without a warning, and each message exists twice.
"""

import contextlib
import subprocess
import sys

sys.dont_write_bytecode = True
from local_cluster import LAUNCHER, Cluster, create_email, run_script, wait_until

ADDRESS = "ann@example.org"
MBOX = "From 1@xxx Mon Jan 04 10:00:00 +0000 2021\nX-GM-THRID: 1\nX-Gmail-Labels: Inbox,Opened\nSubject: takeout\n\nbody\n\n"


def check_reruns(arguments):
    previous_launcher = subprocess.check_output([".ci/build-previous-release", "0.2.0"], text=True).strip().splitlines()[-1]
    with Cluster(arguments.base_port, launcher=previous_launcher, storage_node_count=1) as cluster:
        cluster.create_mailboxes(ADDRESS)
        source_directory = cluster.directory / "source"
        (source_directory / "cur").mkdir(parents=True)
        (source_directory / "cur" / "1600000000.M1.host:2,S").write_bytes(create_email("maildir"))
        mbox = cluster.write_file("takeout.mbox", MBOX)

        def import_mail():
            print(cluster.run_json("mailbox", "import", ADDRESS, "--maildir", source_directory))
            print(cluster.run_json("mailbox", "import", ADDRESS, "--mbox", mbox))

        def upgrade_cluster():
            cluster.launcher = LAUNCHER
            cluster.upgrade_by_full_stop()
            wait_until(lambda: (cluster.run_json("cluster", "status").get("feature_level") or 0) >= 3, 90, "feature level 3")

        if arguments.control:
            upgrade_cluster()
        import_mail()
        with contextlib.closing(cluster.open_session(ADDRESS)) as session:
            session.run_command("SELECT INBOX")
            session.run_command("MOVE 1:* Archive")
        if not arguments.control:
            upgrade_cluster()
        import_mail()
        subjects = cluster.list_subjects(ADDRESS)
        return None if subjects == {"Archive": ["maildir", "takeout"]} else f"the mailbox holds {subjects}"


run_script(check_reruns, 27400)
