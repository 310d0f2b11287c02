#!/usr/bin/env python3
r"""Two cases in which a write to a retired UID gets OK and is not forwarded, although docs/design/undo-rules.md says it is.

In both, an undo moves INBOX UID 2 of the UIDs 1 to 3 to Work. The control leaves out the marked command.
Trigger 1: a new session sends FETCH 1 (UID) [marked], which shows UID 1 only, and then UID STORE 1:3 +FLAGS \Flagged.
Expected: the message in Work gets \Flagged. Got: it does not.
Trigger 2: a session from before the cutover sends UID COPY 1:3 Archive, UID STORE 3 FLAGS (\Seen) [marked],
UID STORE 1:3 +FLAGS \Deleted and UID EXPUNGE 1:3.
Expected: the move stays a move. Got: the message is both in Archive and in Work.
"""

import sys

sys.dont_write_bytecode = True
from harness import Cluster, build_email, run_script

FLAG_ADDRESS = "flag@example.com"
MOVE_ADDRESS = "move@example.com"
REPAIRED_FILTER = 'require "fileinto"; if header :is "subject" "project" { fileinto "Work"; }'


def check_behaviour(cluster: Cluster, control: bool) -> str | None:
    cluster.create_mailboxes(FLAG_ADDRESS, MOVE_ADDRESS)
    cluster.run_cli("snapshot", "create", "start")
    for address in (FLAG_ADDRESS, MOVE_ADDRESS):
        move_session = cluster.open_session(address)
        move_session.require_ok("CREATE Work")
        cluster.deliver_emails(address, *map(build_email, ["first", "project", "third"]))
        move_session.list_subjects("INBOX")
    move_session.require_ok("SELECT INBOX")
    filter_path = cluster.write_file("repaired.sieve", REPAIRED_FILTER)
    cluster.run_cli("undo", "run", "--to", "snapshot:start", "--filter", filter_path, "--yes")
    violations = []

    flag_session = cluster.open_session(FLAG_ADDRESS)
    flag_session.require_ok("SELECT INBOX")
    if not control:
        flag_session.require_ok("FETCH 1 (UID)")
    flag_session.require_ok(r"UID STORE 1:3 +FLAGS.SILENT (\Flagged)")
    flag_session.require_ok("EXAMINE Work")
    if not flag_session.require_ok("FETCH 1 (FLAGS)").find_all(rb"\\Flagged"):
        violations.append(r"the acknowledged \Flagged did not reach the moved message")

    move_session.require_ok("UID COPY 1:3 Archive")
    if not control:
        move_session.require_ok(r"UID STORE 3 FLAGS (\Seen)")
    move_session.require_ok(r"UID STORE 1:3 +FLAGS.SILENT (\Deleted)")
    move_session.require_ok("UID EXPUNGE 1:3")
    folders = [folder for folder in ("INBOX", "Work", "Archive") if "project" in move_session.list_subjects(folder)]
    if folders != ["Archive"]:
        violations.append(f"the moved message is in {folders}")
    return "; ".join(violations) or None


run_script(check_behaviour, 25200)
