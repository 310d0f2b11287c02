#!/usr/bin/env python3
"""An import that meets the quota stops, lists nothing, and never reports the date that it has already changed.

Trigger: an mbox holds an email whose separator has an unknown time zone, an email above the quota, and a small one.
The operator imports it, raises the quota as the error advises, and imports again. With --control, there is no quota.
Expected (MIG-6, docs/guide/migration.md): the import lists what the destination cannot hold and the changed date, continues
with the third email, and exits with 1.
Got: the first run prints only the quota error and omits the third email. The second exits with 0 and no warning.
"""

import argparse
import sys

sys.dont_write_bytecode = True
from local_cluster import Cluster, run_script

ADDRESS = "ann@example.org"
MBOX = (
    "From bob Mon Jan  4 10:00:00 IST 2021\nSubject: first\n\nbody\n\n"
    "From bob Mon Jan  4 11:00:00 2021\nSubject: large\n\n" + "a line of text\n" * 2000 + "\n"
    "From bob Mon Jan  4 12:00:00 2021\nSubject: third\n\nbody\n\n"
)


def check_import(arguments: argparse.Namespace) -> str | None:
    with Cluster(arguments.base_port, storage_node_count=1) as cluster:
        cluster.create_mailboxes(ADDRESS)
        mbox = cluster.write_file("inbox.mbox", MBOX)
        if not arguments.control:
            cluster.run_json("mailbox", "set-quota", ADDRESS, "10KiB")
        first_run = cluster.run_command("mailbox", "import", ADDRESS, "--mbox", mbox)
        subjects = cluster.list_subjects(ADDRESS).get("INBOX", [])
        cluster.run_json("mailbox", "set-quota", ADDRESS, "0")
        second_run = cluster.run_command("mailbox", "import", ADDRESS, "--mbox", mbox)
        print(first_run, second_run, sep="\n")
        violations = []
        if "third" not in subjects:
            violations.append(f"the first run stopped after {subjects}")
        if "IST" not in f"{first_run}{second_run}":
            violations.append(f"no run listed the changed date, and the second exited with {second_run[0]}")
        return "; ".join(violations) or None


run_script(check_import, 27200)
