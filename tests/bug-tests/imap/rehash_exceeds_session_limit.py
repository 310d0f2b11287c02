#!/usr/bin/env python3
"""The sessions from before a password's rehash do not count towards `mail.max_sessions_per_mailbox`.

Trigger: the limit is 2, and the mailbox has a SHA256 hash, which its first login replaces.
Expected (docs/reference/protocols.md limits the "sessions of one mailbox and password"): the third login gets NO [LIMIT].
Got: it succeeds.
Control: the password is given as PLAIN, so its hash is never replaced.
"""

import hashlib
import sys
import time

sys.dont_write_bytecode = True
from harness import PASSWORD, Cluster, SetupError, run_script

ADDRESS = "user@example.com"
MAX_SESSION_COUNT = 2


def check_behaviour(cluster: Cluster, control: bool) -> str | None:
    field = "{PLAIN}" + PASSWORD if control else "{SHA256.HEX}" + hashlib.sha256(PASSWORD.encode()).hexdigest()
    cluster.run_cli("mailbox", "create", "--passwd-file", cluster.write_file("passwd", f"{ADDRESS}:{field}\n"))
    sessions = []
    try:
        while len(sessions) <= MAX_SESSION_COUNT:
            sessions.append(cluster.open_session(ADDRESS))
            # No interface shows the end of the background rehash.
            time.sleep(2)
    except SetupError as error:
        if "[LIMIT]" not in str(error) or len(sessions) != MAX_SESSION_COUNT:
            raise
        return None
    for session in sessions:
        session.require_ok("SELECT INBOX")
    return f"{len(sessions)} sessions are open, and the limit is {MAX_SESSION_COUNT}"


run_script(check_behaviour, 25200, "--set", f"mail.max_sessions_per_mailbox={MAX_SESSION_COUNT}")
