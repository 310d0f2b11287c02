#!/usr/bin/env python3
"""`mailbox restore` creates a folder of a cancelled import in the wrong user's mailbox (UND-12, RST-1).

Trigger:  another user's mail is imported by mistake. The user deletes one of its folders, and the operator cancels the import.
          Later, the operator or the helpdesk restores the user's deleted mail.
Expected: the import's folders stay away.
Got:      `mailbox deleted` lists the folder, and the restore creates it and subscribes to it.
Control:  the user does not delete the folder.
"""

import sys

sys.dont_write_bytecode = True
from local_cluster import LocalCluster, run_reproduction
from tools_support import list_folder_names, run_imap_commands, start_cluster, write_maildir
from vault_backup import run_json

ADDRESS = "bob@example.com"
FOLDER = "Divorce"


def reproduce(options) -> str | None:
    with start_cluster(LocalCluster(options.base_port, storage_node_count=1, shard_count=1)) as cluster:
        cluster.create_mailboxes([ADDRESS])
        maildir = write_maildir(cluster.directory / "Maildir", {"INBOX": ["first"], FOLDER: ["second"]})
        operation = run_json(cluster, "mailbox", "import", ADDRESS, "--maildir", maildir)
        if not options.control:
            run_imap_commands(cluster, ADDRESS, f"DELETE {FOLDER}")
        state = cluster.run_undo(to=operation["rewind_point"], cancel_operations=[operation["operation_id"]])["state"]
        if state != "committed":
            raise RuntimeError(f"the undo is {state}")
        cluster.call_api("POST", f"/mailboxes/{ADDRESS}/restores", {})
        return f"the restore has created {FOLDER} in {ADDRESS}" if FOLDER in list_folder_names(cluster, ADDRESS) else None


run_reproduction(__doc__, reproduce)
