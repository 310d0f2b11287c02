#!/usr/bin/env python3
"""A queued move by UID range skips a moved message without a follow-up notice, if the session lists the folder first.

Trigger: an undo moves UID 2 of 1:3 to Sent. A new session lists INBOX and sends UID MOVE 1:3. The control does not list.
Expected: the message moves, or a follow-up notice lists it. Got: neither; only the cutover's notice tells of it.
"""

import sys

sys.dont_write_bytecode = True
from harness import Cluster, build_email, run_script

ADDRESS = "user@example.com"
REPAIRED_FILTER = 'require "fileinto"; if header :is "subject" "project" { fileinto "Sent"; }'


def check_behaviour(cluster: Cluster, control: bool) -> str | None:
    cluster.create_mailboxes(ADDRESS)
    cluster.run_cli("snapshot", "create", "start")
    cluster.deliver_emails(ADDRESS, *map(build_email, ["first", "project", "third"]))
    cluster.open_session(ADDRESS).list_subjects("INBOX")
    filter_path = cluster.write_file("repaired.sieve", REPAIRED_FILTER)
    cluster.run_cli("undo", "run", "--to", "snapshot:start", "--filter", filter_path, "--yes")
    session = cluster.open_session(ADDRESS)
    session.require_ok("SELECT INBOX")
    if not control:
        session.require_ok("UID FETCH 1:* (FLAGS)")
    session.require_ok("UID MOVE 1:3 Archive")
    has_follow_up = session.require_ok('SEARCH HEADER X-Mailrewind-Follow-Up ""').find_all(rb"SEARCH \d")
    return None if has_follow_up or "project" in session.list_subjects("Archive") else "the move skipped UID 2 silently"


run_script(check_behaviour, 25200)
