#!/usr/bin/env python3
"""If LANG names a locale that is not installed, an import replaces non-ASCII folder names and merges the folders.

Trigger: LANG=xx_XX.UTF-8, as when ssh forwards a locale that the server lacks. Import a Maildir with UTF-8 directory
names, and an mbox file with a non-ASCII --folder. With --control, LANG is C.UTF-8.
Expected: the folders keep their names (MIG-1), or the exit status is 1.
Got: exit status 0; each non-ASCII byte becomes U+FFFD, so two names of equal length become one folder.
"""

import os
import sys

sys.dont_write_bytecode = True
from local_cluster import Cluster, create_email, run_script

ADDRESS = "ann@example.org"


def check_import(arguments):
    with Cluster(arguments.base_port, storage_node_count=1) as cluster:
        cluster.create_mailboxes(ADDRESS)
        maildir = cluster.directory / "Maildir"
        for index, name in enumerate(["", ".Счета", ".Семья"]):
            (maildir / name / "cur").mkdir(parents=True)
            (maildir / name / "cur" / f"{index}.host:2,").write_bytes(create_email(f"email-{index}"))
        mbox = cluster.write_file("drafts.mbox", "From ann Mon Jan  4 10:00:00 2021\nSubject: draft\n\nbody\n")
        os.environ.update(LC_ALL="", LC_CTYPE="", LANG="C.UTF-8" if arguments.control else "xx_XX.UTF-8")
        results = [
            cluster.run_command("mailbox", "import", ADDRESS, "--maildir", maildir),
            cluster.run_command("mailbox", "import", ADDRESS, "--mbox", mbox, "--folder", "Entwürfe"),
        ]
        folders = cluster.send_request("GET", f"/mailboxes/{ADDRESS}")[1]["folders"]
        counts = {folder["name"]: folder["message_count"] for folder in folders if folder["message_count"]}
        print(results)
        if counts != {"INBOX": 1, "Счета": 1, "Семья": 1, "Entwürfe": 1} and all(result[0] == 0 for result in results):
            return f"both imports exited with 0, and the folders are {ascii(counts)}"
        return None


run_script(check_import, 27200)
