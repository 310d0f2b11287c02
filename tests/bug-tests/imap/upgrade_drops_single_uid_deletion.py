#!/usr/bin/env python3
r"""Before the feature level rises, an upgraded front-end drops the deletion of a single retired UID without a notice.

It builds release 0.2.0, unless $PREVIOUS_LAUNCHER names that release's bin/mailrewind.
Trigger: under 0.2.0 an undo moves UID 2 from INBOX to Work. The storage nodes and one of two front-ends are upgraded. A
client there sends its queue: UID COPY 1 Archive, UID STORE 1,2 +FLAGS \Deleted, UID EXPUNGE 1,2. The control uses the
front-end that still runs 0.2.0.
Expected: UID 2 is deleted, as under 0.2.0, or a follow-up notice lists it, as at level 3.
Got: every command gets OK, the message stays in Work, and there is no follow-up notice.
"""

import os
import subprocess
import sys

sys.dont_write_bytecode = True
import harness
from harness import Cluster, SetupError, build_email, run_script

ADDRESS = "user@example.com"
REPAIRED_FILTER = 'require "fileinto"; if header :is "subject" "project" { fileinto "Work"; }'
NEW_LAUNCHER = harness.LAUNCHER


def check_behaviour(cluster: Cluster, control: bool) -> str | None:
    cluster.create_mailboxes(ADDRESS)
    session = cluster.open_session(ADDRESS)
    session.require_ok("CREATE Work")
    cluster.run_cli("snapshot", "create", "start")
    cluster.deliver_emails(ADDRESS, build_email("first"), build_email("project"))
    session.list_subjects("INBOX")
    session.close()
    cluster.run_cli("undo", "run", "--to", "snapshot:start", "--filter", cluster.write_file("a.sieve", REPAIRED_FILTER), "--yes")

    harness.LAUNCHER = NEW_LAUNCHER
    storage_names = [node["name"] for node in cluster.nodes if node["role"] != "frontend"]
    cluster.run_cli("cluster", "restart", *storage_names, cluster.get_frontend(0)["name"])
    cluster.load_nodes()
    if (level := cluster.run_cli("cluster", "status")["feature_level"]) != 2:
        raise SetupError(f"expected feature_level 2, got {level}")
    session = cluster.open_session(ADDRESS, frontend_index=1 if control else 0)
    for command in ("SELECT INBOX", "UID COPY 1 Archive", r"UID STORE 1,2 +FLAGS.SILENT (\Deleted)", "UID EXPUNGE 1,2"):
        session.require_ok(command)
    contents = {folder: session.list_subjects(folder) for folder in ("INBOX", "Work", "Archive")}
    print(contents)
    has_follow_up = len(contents["INBOX"]) > 1
    return "the deletion of UID 2 got OK, and had neither an effect nor a notice" if contents["Work"] and not has_follow_up else None


harness.LAUNCHER = os.environ.get("PREVIOUS_LAUNCHER") or subprocess.check_output(
    [".ci/build-previous-release", "0.2.0"], text=True).splitlines()[-1]
run_script(check_behaviour, 25200, "--frontends", 2)
