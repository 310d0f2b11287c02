#!/usr/bin/env python3
"""Cancelling an import switches off a script that the owner has activated and a later import has too (reader-3; UND-12, UND-2).

Trigger: an import stores and activates a Sieve script. The owner sends SETACTIVE for
  same:  that script;
  other: another imported script.
         A second import has the same scripts, and the script files a new email into Archive. An undo cancels only the first import.
Control: the owner sends SETACTIVE after the second import.
Expected: the script stays active, and the email stays in Archive.
Got: no script is active, and the undo moves the email to INBOX. The notice reports both.
"""

import argparse
import contextlib
import sys

sys.dont_write_bytecode = True
from local_cluster import run_reproduction
from outbox_support import SieveConnection
from rules_support import Mailbox, create_cluster
from tools_support import write_maildir
from vault_backup import run_json


def run_sieve_command(mailbox: Mailbox, command: str) -> list[bytes]:
    with contextlib.closing(SieveConnection(mailbox.cluster, mailbox.address)) as connection:
        return connection.require_ok(command)


def reproduce_bug(options: argparse.Namespace) -> str | None:
    with create_cluster(options.base_port) as cluster:
        mailbox = Mailbox(cluster)
        home_directory = cluster.directory / "home"
        source = write_maildir(home_directory / "Maildir", {"INBOX": ["old"]})
        (home_directory / "sieve").mkdir()
        for name in ("same", "other"):
            (home_directory / "sieve" / f"{name}.sieve").write_text('require "fileinto"; fileinto "Archive";\n')
        (home_directory / ".dovecot.sieve").symlink_to("sieve/same.sieve")
        first_import = run_json(cluster, "mailbox", "import", mailbox.address, "--maildir", source)
        if not options.control:
            run_sieve_command(mailbox, f'SETACTIVE "{options.scenario}"')
        run_json(cluster, "mailbox", "import", mailbox.address, "--maildir", source)
        if options.control:
            run_sieve_command(mailbox, f'SETACTIVE "{options.scenario}"')
        mailbox.deliver_email("new")
        expected = (run_sieve_command(mailbox, "LISTSCRIPTS"), mailbox.list_emails())
        mailbox.commit_undo(first_import["rewind_point"], cancel_operations=[first_import["operation_id"]])
        actual = (run_sieve_command(mailbox, "LISTSCRIPTS"), mailbox.list_emails())
        return None if actual == expected else f"the scripts and emails are {actual}; expected {expected}"


if __name__ == "__main__":
    run_reproduction(__doc__, reproduce_bug, ("same", "other"))
