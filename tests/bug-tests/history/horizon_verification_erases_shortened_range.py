#!/usr/bin/env python3
"""`undo report` never mentions a range that a restore has shortened, and `undo verify` erases the only record of it (horizon-5; vault-9).

Trigger:  a filter discards mail. The cluster is restored to the instant at which the commit of an undo of one domain was requested, so the
          repair's range ends at the gap. The operator then runs `undo verify`, as the guide says.
Expected: `undo status` or `undo report` still says that the range was shortened.
Got:      the undo's `error` is gone, and the verification has passed.
Control:  no verification.
"""

import sys

sys.dont_write_bytecode = True
from horizon_support import LoggedCluster
from local_cluster import run_reproduction, wait_until
from outbox_support import commit_undo
from vault_backup import RESTORED_PORT_OFFSET, EmptyCluster, create_backup, create_store, deliver_email, run_checked, run_json

ADDRESS = "ann@example.com"
PHRASE = "recovered or restored"


class LoggedEmptyCluster(LoggedCluster, EmptyCluster):
    pass


def reproduce_bug(options) -> str | None:
    with create_store() as store:
        with LoggedCluster(options.base_port, store.settings, storage_node_count=1, shard_count=1) as cluster:
            cluster.create_mailboxes([ADDRESS])
            create_backup(cluster)
            version = cluster.set_filter("discard;")
            deliver_email(cluster, ADDRESS, "invoice")
            commit_undo(cluster, to=f"filter:{version}", domains=["example.com"], filter="keep;")
            instant = min(entry["time"] for entry in run_json(cluster, "audit", "list")["entries"] if entry["action"] == "undo commit")
            create_backup(cluster)
        with LoggedEmptyCluster(options.base_port + RESTORED_PORT_OFFSET, store.settings, storage_node_count=1) as restored:
            restored.restore_backup("--at", instant)
            wait_until(lambda: restored.call_api("GET", "/undo")["state"] == "committed", 60, "the end of the commit")
            if PHRASE not in (error := restored.call_api("GET", "/undo")["error"] or ""):
                raise RuntimeError(f"the trigger was not met: the undo's error is {error!r}")
            if not options.control:
                run_checked(restored, "undo", "verify")
            outputs = {command: restored.run_command("undo", command, "--json").stdout for command in ("status", "report", "list")}
            commands = [command for command, output in outputs.items() if PHRASE in output]
            print(f"commands that mention the shortened range: {commands}")
            return None if commands else f"no command mentions this error any more: {error}"


if __name__ == "__main__":
    run_reproduction(__doc__, reproduce_bug)
