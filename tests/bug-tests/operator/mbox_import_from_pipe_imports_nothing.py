#!/usr/bin/env python3
"""An mbox import from a pipe reads nothing, says that the source holds no messages, and exits with 0.

Trigger: `zcat old.mbox.gz | mailrewind mailbox import ADDRESS --mbox /dev/stdin`; `--mbox <(zcat ...)` is the same.
With --control, standard input is the regular file.
Expected (MIG-2, MIG-6): the email is imported, or the command exits with 1.
Got: exit status 0, the warning "/dev/stdin holds no messages", and an empty mailbox.
"""

import argparse
import subprocess
import sys

sys.dont_write_bytecode = True
from local_cluster import LAUNCHER, Cluster, run_script

ADDRESS = "ann@example.org"
MBOX = "From bob@example.net Fri Jul  8 12:08:34 2011\nFrom: bob@example.net\nSubject: invoice\n\nbody\n\n"


def check_import(arguments: argparse.Namespace) -> str | None:
    with Cluster(arguments.base_port, storage_node_count=1) as cluster:
        cluster.create_mailboxes(ADDRESS)
        command = [LAUNCHER, "mailbox", "import", ADDRESS, "--mbox", "/dev/stdin", "--cluster", str(cluster.cluster_directory)]
        with cluster.write_file("old.mbox", MBOX).open() as mbox_file:
            source = {"stdin": mbox_file} if arguments.control else {"input": MBOX}
            result = subprocess.run(command, capture_output=True, text=True, timeout=120, **source)
        subjects = cluster.list_subjects(ADDRESS)
        print(result.returncode, subjects)
        return None if result.returncode or subjects else f"exit status 0 and an empty mailbox: {result.stdout!r}"


run_script(check_import, 27200)
