#!/usr/bin/env python3
"""The aliases of a deleted mailbox outlive it, and send their mail to the next owner of its address (RST-5).

Trigger:  a mailbox with an alias is deleted. After the retention window, the address is given to another person.
Expected: the alias is refused as before, or `mailbox delete` or `mailbox create` reports it.
Got:      neither command mentions the alias, and the new mailbox receives its mail.
Control:  the address is not reused.
"""

import contextlib
import sys

sys.dont_write_bytecode = True
from local_cluster import PASSWORD, LocalCluster, build_email, run_reproduction, wait_until
from tools_support import start_cluster

ADDRESS = "ann@example.com"
ALIAS = "ann.miller.private@example.com"


def reproduce(options) -> str | None:
    with start_cluster(LocalCluster(options.base_port, ("--retention", "10s"), storage_node_count=1, shard_count=1)) as cluster:
        cluster.create_mailboxes([ADDRESS])
        cluster.call_api("PUT", f"/aliases/{ALIAS}", {"mailbox": ADDRESS})
        results = [cluster.run_command("mailbox", "delete", ADDRESS)]
        wait_until(lambda: cluster.send_request("storage1", "GET", f"/api/v1/mailboxes/{ADDRESS}")[0] == 404, 180, "the mailbox to expire", 1)
        if not options.control:
            passwd_file = cluster.directory / "passwd"
            passwd_file.write_text(f"{ADDRESS}:{{PLAIN}}{PASSWORD}\n")
            results.append(cluster.run_command("mailbox", "create", "--passwd-file", passwd_file))
        if any(ALIAS in result.stdout + result.stderr for result in results):
            return None
        with contextlib.closing(cluster.open_smtp()) as connection:
            outcome, reply = connection.send_email([ALIAS], build_email("private"))[0]
        return f"mail for {ALIAS} goes to the new owner of {ADDRESS}: {reply}" if outcome == "ok" else None


run_reproduction(__doc__, reproduce)
