#!/usr/bin/env python3
"""Cancelling an import switches off a script that the owner has changed, although a later import has it too (reader-3; UND-12).

Trigger: an import stores and activates a Sieve script. The owner
  renamed: renames it;
  edited:  adds a comment to it.
         A second import has the same script, and the script files a new email into Archive. An undo cancels only the first import.
Control: the owner changes the script after the second import.
Expected: the script stays active, and the email stays in Archive.
Got: no script is active, and the undo moves the email to INBOX. The renamed script remains only under its old name.
"""

import argparse
import sys

sys.dont_write_bytecode = True
from local_cluster import run_reproduction
from reader_cancelled_import_deactivates_confirmed_script import run_sieve_command
from rules_support import Mailbox, create_cluster
from tools_support import write_maildir
from vault_backup import run_json

COMMANDS = {
    "renamed": 'RENAMESCRIPT "main" "mine"',
    "edited": r'PUTSCRIPT "main" "require \"fileinto\"; fileinto \"Archive\"; /* edited */"',
}


def reproduce_bug(options: argparse.Namespace) -> str | None:
    with create_cluster(options.base_port) as cluster:
        mailbox = Mailbox(cluster)
        home_directory = cluster.directory / "home"
        source = write_maildir(home_directory / "Maildir", {"INBOX": ["old"]})
        (home_directory / "sieve").mkdir()
        (home_directory / "sieve/main.sieve").write_text('require "fileinto"; fileinto "Archive";\n')
        (home_directory / ".dovecot.sieve").symlink_to("sieve/main.sieve")
        first_import = run_json(cluster, "mailbox", "import", mailbox.address, "--maildir", source)
        if not options.control:
            run_sieve_command(mailbox, COMMANDS[options.scenario])
        # After a change, the import reports that it has not activated the script, and exits with an error.
        cluster.run_command("mailbox", "import", mailbox.address, "--maildir", source)
        if options.control:
            run_sieve_command(mailbox, COMMANDS[options.scenario])
        mailbox.deliver_email("new")
        expected = (run_sieve_command(mailbox, "LISTSCRIPTS"), mailbox.list_emails())
        mailbox.commit_undo(first_import["rewind_point"], cancel_operations=[first_import["operation_id"]])
        actual = (run_sieve_command(mailbox, "LISTSCRIPTS"), mailbox.list_emails())
        return None if actual == expected else f"the scripts and emails are {actual}; expected {expected}"


if __name__ == "__main__":
    run_reproduction(__doc__, reproduce_bug, tuple(COMMANDS))
