#!/usr/bin/env python3
"""During the rolling upgrade, a large COPY through a front-end of release 0.4.0 stays partial if that front-end dies (B3).

Trigger: the storage nodes are upgraded. A front-end that is not is killed during a COPY of 131,072 messages. The control
lets it run. PREVIOUS_LAUNCHER names an existing build of 0.4.0.
Expected: the destination has every message or none (RFC 9051 6.4.7). Got: some.
"""

import os
import signal
import subprocess
import sys
import time

sys.dont_write_bytecode = True
import harness
from harness import Cluster, build_email, run_script

ADDRESS = "user@example.com"
DOUBLING_COUNT = 17
NEW_LAUNCHER = harness.LAUNCHER


def check_behaviour(cluster: Cluster, control: bool) -> str | None:
    cluster.create_mailboxes(ADDRESS)
    session = cluster.open_session(ADDRESS)
    session.append_email("INBOX", build_email("message"))
    session.require_ok("SELECT INBOX")
    for _ in range(DOUBLING_COUNT):
        session.require_ok("COPY 1:* INBOX")
    harness.LAUNCHER = NEW_LAUNCHER
    cluster.run_cli("cluster", "restart", *(node["name"] for node in cluster.nodes if node["role"] == "storage"))
    session, observer = cluster.open_session(ADDRESS), cluster.open_session(ADDRESS, 1)

    def count_copies() -> int:
        return int(observer.require_ok("STATUS Archive (MESSAGES)").find_all(rb"MESSAGES (\d+)")[0])

    session.require_ok("SELECT INBOX")
    [tag] = session.send_commands("COPY 1:* Archive")
    deadline = time.monotonic() + 30
    while count_copies() == 0 and time.monotonic() < deadline:
        time.sleep(0.01)
    if not control:
        os.kill(cluster.get_frontend()["pid"], signal.SIGKILL)
    session.read_reply(tag)
    time.sleep(3)
    copy_count = count_copies()
    return None if copy_count in (0, 1 << DOUBLING_COUNT) else f"Archive has {copy_count} of {1 << DOUBLING_COUNT} messages"


harness.LAUNCHER = os.environ.get("PREVIOUS_LAUNCHER") or subprocess.check_output(
    [".ci/build-previous-release", "0.4.0"], text=True).splitlines()[-1]
run_script(check_behaviour, 25200, "--storage-nodes", 1, "--frontends", 2)
