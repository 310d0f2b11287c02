#!/usr/bin/env python3
r"""A move that straddles a cutover duplicates its message if the same STORE also deletes a lower UID that was not copied.

Trigger: a session copies UID 2 to Archive. An undo moves UID 2 to Work. The session then marks UIDs 1 and 2 \Deleted in
one STORE and expunges, as a client does that saves one message and deletes another. The control sends one STORE per UID.
Expected: the email is only in Archive, because this session has copied it (docs/design/undo-rules.md, "Deletions").
Got: it is in Archive and in Work, and a follow-up notice reports an overridden deletion.
"""

import sys

sys.dont_write_bytecode = True
from harness import Cluster, build_email, run_script

ADDRESS = "user@example.com"
REPAIRED_FILTER = 'require "fileinto"; if header :is "subject" "project" { fileinto "Work"; }'


def check_behaviour(cluster: Cluster, control: bool) -> str | None:
    cluster.create_mailboxes(ADDRESS)
    session = cluster.open_session(ADDRESS)
    session.require_ok("CREATE Work")
    cluster.run_cli("snapshot", "create", "start")
    cluster.deliver_emails(ADDRESS, build_email("first"), build_email("project"))
    session.require_ok("SELECT INBOX")
    session.require_ok("UID FETCH 1:* (FLAGS)")
    session.require_ok("UID COPY 2 Archive")
    cluster.run_cli("undo", "run", "--to", "snapshot:start", "--filter", cluster.write_file("a.sieve", REPAIRED_FILTER), "--yes")
    for uid_set in ("1", "2") if control else ("1,2",):
        session.require_ok(rf"UID STORE {uid_set} +FLAGS.SILENT (\Deleted)")
    session.require_ok("EXPUNGE")
    contents = {folder: session.list_subjects(folder) for folder in ("INBOX", "Work", "Archive")}
    print(contents)
    folders = [folder for folder, subjects in contents.items() for subject in subjects if subject == "project"]
    return None if folders == ["Archive"] else f"the moved email is in {folders}"


run_script(check_behaviour, 25200)
