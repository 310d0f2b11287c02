#!/usr/bin/env python3
"""A keyword that a client set on the old server becomes $UndoNotice, so `mailbox restore` never returns that email (IMP-8, RST-1).

Trigger:  a Dovecot Maildir has an ordinary email with the keyword $UndoNotice, which any client can set there. It is imported.
          The user expunges it, and the operator restores the deleted mail.
Expected: the import omits the keyword, as an mbox import does, and the restore returns the email.
Got:      the email counts as an undo notice. No client can remove the keyword, and the restore omits the email.
Control:  the keyword is $Label1.
"""

import sys

sys.dont_write_bytecode = True
from local_cluster import LocalCluster, run_reproduction
from tools_support import count_messages, run_imap_commands, start_cluster, write_maildir
from vault_backup import read_mailbox

ADDRESS = "ann@example.com"


def reproduce(options) -> str | None:
    with start_cluster(LocalCluster(options.base_port, storage_node_count=1, shard_count=1)) as cluster:
        cluster.create_mailboxes([ADDRESS])
        maildir = write_maildir(cluster.directory / "Maildir", {"INBOX": ["ordinary"]}, uid_validity=1600000000)
        (maildir / "dovecot-keywords").write_text(f"0 {'$Label1' if options.control else '$UndoNotice'}\n")
        file = next((maildir / "cur").iterdir())
        file.rename(f"{file}a")
        cluster.run_command("mailbox", "import", ADDRESS, "--maildir", maildir)
        run_imap_commands(cluster, ADDRESS, "SELECT INBOX", "STORE 1 FLAGS ()")
        flags = read_mailbox(cluster, ADDRESS)["INBOX"][0]["flags"]
        run_imap_commands(cluster, ADDRESS, "SELECT INBOX", "STORE 1 +FLAGS (\\Deleted)", "EXPUNGE")
        cluster.call_api("POST", f"/mailboxes/{ADDRESS}/restores", {})
        message_count = count_messages(cluster, ADDRESS)
        if flags or message_count != 1:
            return f"after `STORE FLAGS ()` the email has {flags}; after its expunge, the restore returns {message_count} messages"
    return None


run_reproduction(__doc__, reproduce)
