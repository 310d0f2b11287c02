#!/usr/bin/env python3
"""Cancelling an import still removes or misfiles mail that a later import has counted as existing (audit-2; UND-12, EXP-4).

Trigger:  two imports have the same email, and an undo cancels only the first. In scenario
          `export`  the source is a repeated export, and the email was deleted from the exported mailbox between the imports;
          `copies`  the user has copied the email to two folders, and expunged it from INBOX, before the second import;
          `marked`  the user has moved it by COPY and `\\Deleted` before the second import, and closes INBOX after the undo;
          `folder`  both sources have it in Projects, which the first import created.
Expected: "An email stays [...] if a later import that you do not cancel has it too", and Projects keeps its mail.
Got:      the mailbox lacks the email. In scenario `folder` it is in INBOX, although Projects exists.
Control:  the first import is cancelled before the second runs.
"""

import sys

sys.dont_write_bytecode = True
from local_cluster import run_reproduction
from rules_support import Mailbox, create_cluster
from tools_support import write_maildir
from vault_backup import run_json

MARK_COMMAND = "STORE 1 +FLAGS (\\Deleted)"
COMMANDS_BY_SCENARIO = {
    "export": (),
    "copies": ("SELECT INBOX", "COPY 1 Archive", "COPY 1 Drafts", MARK_COMMAND, "EXPUNGE"),
    "marked": ("SELECT INBOX", "COPY 1 Archive", MARK_COMMAND),
    "folder": (),
}


def reproduce_bug(options) -> str | None:
    with create_cluster(options.base_port) as cluster:
        mailbox, exported_mailbox = Mailbox(cluster), Mailbox(cluster)
        first_source = second_source = cluster.directory / "source"
        if options.scenario == "export":
            exported_mailbox.deliver_email("shared")
            run_json(cluster, "mailbox", "export", exported_mailbox.address, "--maildir", first_source)
        elif options.scenario == "folder":
            write_maildir(first_source, {"INBOX": [], "Projects": ["shared", "first"]})
            second_source = write_maildir(cluster.directory / "second", {"INBOX": [], "Projects": ["shared", "second"]})
        else:
            write_maildir(first_source, {"INBOX": ["shared"]})
        first_import = run_json(cluster, "mailbox", "import", mailbox.address, "--maildir", first_source)
        mailbox.run_commands(*COMMANDS_BY_SCENARIO[options.scenario])
        if options.scenario == "export":
            exported_mailbox.expunge_first_message("INBOX")
            run_json(cluster, "mailbox", "export", exported_mailbox.address, "--maildir", second_source)

        def cancel_first_import() -> None:
            mailbox.commit_undo(first_import["rewind_point"], cancel_operations=[first_import["operation_id"]])

        if options.control:
            cancel_first_import()
        second_import = run_json(cluster, "mailbox", "import", mailbox.address, "--maildir", second_source)
        if not options.control:
            cancel_first_import()
        mailbox.run_commands("SELECT INBOX", "CLOSE")
        emails = mailbox.list_emails()
    folders = [folder for folder, subject in emails if subject == "shared"]
    is_correct = folders == ["Projects"] if options.scenario == "folder" else bool(folders)
    return None if is_correct else f"the mailbox has {emails}; the second import returned {second_import}"


if __name__ == "__main__":
    run_reproduction(__doc__, reproduce_bug, tuple(COMMANDS_BY_SCENARIO))
