#!/usr/bin/env python3
"""The leader's log omits the audit entries of an undo's automatic commit and of the filter that a commit activates.

Trigger: `undo run --filter FILE --yes`. With --control, the script is activated by `filter set`.
Expected (docs/reference/admin-api.md): "The coordinator's leader also writes each entry ... to its own log, after `Audit:`."
Got: the log has neither `undo commit u1` nor `filter set version 2, activated by undo u1`.
"""

import argparse
import sys
import time

sys.dont_write_bytecode = True
from local_cluster import Cluster, create_email, run_script

ADDRESS = "ann@example.org"


def check_log(arguments: argparse.Namespace) -> str | None:
    with Cluster(arguments.base_port, storage_node_count=1) as cluster:
        cluster.create_mailboxes(ADDRESS)
        version = cluster.set_filter("discard;")
        cluster.deliver_emails(ADDRESS, create_email("invoice"))
        if arguments.control:
            cluster.set_filter("keep;")
        else:
            cluster.run_json("undo", "run", "--to", f"filter:{version}", "--filter", cluster.write_file("good.sieve", "keep;"), "--yes")
        time.sleep(2)
        log_lines = (cluster.cluster_directory / "logs" / "storage1.log").read_text().splitlines()
        entries = [f"{entry['action']} {entry['detail']}" for entry in cluster.run_json("audit", "list")["entries"]]
        missing = [entry for entry in entries if not any("Audit:" in line and entry in line for line in log_lines)]
        return f"the log lacks {missing}" if missing else None


run_script(check_log, 27200)
