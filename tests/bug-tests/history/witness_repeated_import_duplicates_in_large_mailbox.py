#!/usr/bin/env python3
"""In a mailbox with over 200,000 messages, a repeated import stores an email again that two folders have (witness-3).

Trigger:  an import stores an email in INBOX. Its user copies it to two folders, and expunges it from INBOX. Archive has 212,992 messages.
          The import runs again.
Expected: it counts the email as existing.
Got:      it imports the email, which is back in INBOX.
Control:  Archive has 13,312 messages.
"""

import sys

sys.dont_write_bytecode = True
from local_cluster import build_email, run_reproduction
from rules_support import Mailbox, create_cluster
from tools_support import write_maildir
from vault_backup import run_json


def reproduce_bug(options) -> str | None:
    with create_cluster(options.base_port) as cluster:
        mailbox = Mailbox(cluster)
        source = write_maildir(cluster.directory / "source", {"INBOX": ["imported"]})
        run_json(cluster, "mailbox", "import", mailbox.address, "--maildir", source)
        mailbox.run_commands("CREATE Work", "CREATE Taxes", "SELECT INBOX", "COPY 1 Work", "COPY 1 Taxes")
        mailbox.expunge_first_message("INBOX")
        mailbox.run_commands(*(("APPEND Archive", build_email(f"filler{index}")) for index in range(13)),
                             "SELECT Archive", *["COPY 1:* Archive"] * (10 if options.control else 14))
        result = run_json(cluster, "mailbox", "import", mailbox.address, "--maildir", source)
        subjects = [message["subject"] for message in cluster.open_imap(mailbox.address).list_messages("INBOX")]
    return f"INBOX has {subjects} after the second import, which returned {result}" if subjects else None


if __name__ == "__main__":
    run_reproduction(__doc__, reproduce_bug)
