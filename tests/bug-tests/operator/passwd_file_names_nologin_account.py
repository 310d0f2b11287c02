#!/usr/bin/env python3
"""`mailbox create` names a `nologin` line even if its account exists, which is how an operator finds those that 0.1.0 created (S7).

Trigger: an account exists as 0.1.0 stored it, without the field. The passwd file has it and a new account with `nologin`. The control
has no such field.
Expected: the command fails, names both lines and creates no account.
"""

import argparse
import sys

sys.dont_write_bytecode = True
from local_cluster import PASSWORD, Cluster, run_script


def check_refusal(arguments: argparse.Namespace) -> str | None:
    with Cluster(arguments.base_port, storage_node_count=1, shard_count=1) as cluster:
        cluster.run_json("mailbox", "create", "--passwd-file", cluster.write_file("old", f"ann@example.org:{{PLAIN}}{PASSWORD}\n"))
        fields = "" if arguments.control else "::::::nologin"
        lines = "".join(f"{name}@example.org:{{PLAIN}}{PASSWORD}{fields}\n" for name in ("ann", "bob"))
        exit_status, result = cluster.run_command("mailbox", "create", "--passwd-file", cluster.write_file("passwd", lines))
        print(exit_status, result)
        if arguments.control:
            return None
        if exit_status == 0 or str(result).count("nologin") < 2:
            return f"the command exited with {exit_status}, and does not name both lines: {result}"
        is_created = cluster.send_request("GET", "/mailboxes/bob@example.org")[0] != 404
        return "the account of a `nologin` line exists" if is_created else None


run_script(check_refusal, 27400)
