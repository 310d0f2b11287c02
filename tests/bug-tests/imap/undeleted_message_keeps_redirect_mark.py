#!/usr/bin/env python3
r"""CLOSE of INBOX expunges a message from Work that got its \Deleted flag in Work.

Trigger: a session marks a message \Deleted in INBOX, and an undo moves it to Work with that flag. The session receives
the EXPUNGE response. Another session removes the flag in Work, later adds it again there, and does not expunge. The
first session then sends CLOSE. In the control the first session removes its flag before the undo.
Expected: the message stays in Work, where its user can still remove \Deleted (docs/design/undo-rules.md, "Deletions").
Got: the email is in no folder, although no command expunged Work.
"""

import sys

sys.dont_write_bytecode = True
from harness import Cluster, build_email, run_script

ADDRESS = "user@example.com"
REPAIRED_FILTER = 'require "fileinto"; fileinto "Work";'


def check_behaviour(cluster: Cluster, control: bool) -> str | None:
    cluster.create_mailboxes(ADDRESS)
    inbox_session, work_session = cluster.open_session(ADDRESS), cluster.open_session(ADDRESS)
    inbox_session.require_ok("CREATE Work")
    cluster.run_cli("snapshot", "create", "start")
    cluster.deliver_emails(ADDRESS, build_email("project"))
    inbox_session.require_ok("SELECT INBOX")
    inbox_session.require_ok(r"UID STORE 1 +FLAGS (\Deleted)")
    if control:
        inbox_session.require_ok(r"UID STORE 1 -FLAGS (\Deleted)")
    cluster.run_cli("undo", "run", "--to", "snapshot:start", "--filter", cluster.write_file("a.sieve", REPAIRED_FILTER), "--yes")
    print("NOOP in INBOX:", inbox_session.require_ok("NOOP").untagged)
    work_session.require_ok("SELECT Work")
    for command in ("FETCH 1 (FLAGS)", r"STORE 1 -FLAGS (\Deleted)", r"STORE 1 +FLAGS (\Deleted)"):
        print(f"{command} in Work:", work_session.require_ok(command).untagged)
    inbox_session.require_ok("CLOSE")
    subjects = work_session.list_subjects("Work")
    return None if subjects == ["project"] else f"CLOSE of INBOX left the messages {subjects} in Work"


run_script(check_behaviour, 25200)
