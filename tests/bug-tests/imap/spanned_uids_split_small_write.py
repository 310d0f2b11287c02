#!/usr/bin/env python3
r"""A write to two messages is split into pages if its UID range spans retired UIDs: not atomic, and beyond the quota.

Trigger: an undo moves 1,200 messages out of INBOX, and leaves the first and the last (1 MB). A session that has received
the expunges names the two as 1:1202. The control writes 1,1202.
Expected: UID COPY gets NO [OVERQUOTA] with 100 KB of quota left, and no reader sees a STORE on only one of the messages.
Got: the COPY gets OK and exceeds the quota by 900 KB, and a concurrent SEARCH finds the flag on one message.
"""

import re
import sys
import threading

sys.dont_write_bytecode = True
from harness import Cluster, ImapClient, build_email, run_script

ADDRESS = "user@example.com"
MOVED_COUNT = 1200
LAST_UID = MOVED_COUNT + 2
STORE_COUNT = 200
REPAIRED_FILTER = 'require "fileinto"; if header :is "subject" "project" { fileinto "Work"; }'


def get_used_kibibytes(session: ImapClient) -> int:
    return int(session.require_ok("GETQUOTAROOT INBOX").find_all(rb"STORAGE (\d+)")[0])


def count_partial_reads(cluster: Cluster, session: ImapClient, uid_set: str) -> int:
    """Returns the number of searches that found \\Flagged on one of the two messages."""
    reader = cluster.open_session(ADDRESS)
    reader.require_ok("EXAMINE INBOX")

    def toggle_flag() -> None:
        for index in range(STORE_COUNT):
            session.require_ok(rf"UID STORE {uid_set} {'+-'[index % 2]}FLAGS.SILENT (\Flagged)")

    writer = threading.Thread(target=toggle_flag)
    writer.start()
    partial_count = 0
    while writer.is_alive():
        [uids] = reader.require_ok("UID SEARCH FLAGGED").find_all(rb"^\* SEARCH(.*)")
        partial_count += len(re.findall(rb"\d+", uids)) == 1
    return partial_count


def check_behaviour(cluster: Cluster, control: bool) -> str | None:
    cluster.create_mailboxes(ADDRESS)
    cluster.run_cli("mailbox", "set-quota", ADDRESS, "1GiB")
    session = cluster.open_session(ADDRESS)
    session.require_ok("CREATE Work")
    cluster.run_cli("snapshot", "create", "start")
    large_email = build_email("last", ("x" * 98 + "\r\n") * 10_000)
    cluster.deliver_emails(ADDRESS, build_email("first"), *(build_email("project") for _ in range(MOVED_COUNT)), large_email)
    session.require_ok("SELECT INBOX")
    session.require_ok("UID FETCH 1:* (FLAGS)")
    cluster.run_cli("undo", "run", "--to", "snapshot:start", "--filter", cluster.write_file("a.sieve", REPAIRED_FILTER), "--yes")
    session.require_ok("NOOP")
    uid_set = f"1,{LAST_UID}" if control else f"1:{LAST_UID}"

    violations = []
    if partial_count := count_partial_reads(cluster, session, uid_set):
        violations.append(f"{partial_count} searches saw a STORE of two messages on only one")
    quota_kibibytes = get_used_kibibytes(session) + 100
    cluster.run_cli("mailbox", "set-quota", ADDRESS, f"{quota_kibibytes}KiB")
    reply = session.run_command(f"UID COPY {uid_set} Archive")
    print(f"UID COPY {uid_set} Archive -> {reply.status} {reply.text}")
    if reply.status != "NO":
        violations.append(f"the COPY got {reply.status}, and {get_used_kibibytes(session)} of {quota_kibibytes} KiB are used")
    return "; ".join(violations) or None


run_script(check_behaviour, 25200)
