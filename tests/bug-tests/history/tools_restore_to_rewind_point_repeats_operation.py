#!/usr/bin/env python3
"""`backup restore --at` an operation's rewind point runs that purge or mailbox deletion again (BAK-2).

Trigger:  an operator purges a folder, or deletes a mailbox, and restores the cluster to the rewind point that the command printed.
Expected: the mail is there. The guide calls that instant "a rewind point before it", and an undo and `backup restore --mailbox` agree.
Got:      the restored coordinator has the operation as pending, and removes the mail before the first client connects.
Control:  `--at` is 50 ms earlier.
"""

import sys
import time
from datetime import datetime, timedelta

sys.dont_write_bytecode = True
from local_cluster import LocalCluster, run_reproduction
from tools_support import start_cluster
from vault_backup import EmptyCluster, create_backup, create_store, deliver_email, run_json

ADDRESS = "ann@example.com"
EMAIL_COUNT = 3


def reproduce(options) -> str | None:
    with create_store() as store:
        with start_cluster(LocalCluster(options.base_port, store.settings, storage_node_count=1, shard_count=1)) as source:
            source.create_mailboxes([ADDRESS])
            create_backup(source)
            for index in range(EMAIL_COUNT):
                deliver_email(source, ADDRESS, f"email{index}")
            time.sleep(1)
            command = ("purge", "--folder", "INBOX", "--older-than", "0s") if options.scenario == "purge" else ("delete", ADDRESS)
            instant = run_json(source, "mailbox", *command)["rewind_point"]
            create_backup(source)
        if options.control:
            instant = (datetime.fromisoformat(instant) - timedelta(milliseconds=50)).isoformat(timespec="milliseconds")
        with start_cluster(EmptyCluster(options.base_port, store.settings, storage_node_count=1, shard_count=1)) as restored:
            restored.restore_backup("--at", instant)
            time.sleep(3)
            mailbox = restored.call_api("GET", f"/mailboxes/{ADDRESS}")
            if mailbox["deleted"] or mailbox["message_count"] != EMAIL_COUNT:
                return f"after `backup restore --at {instant}`, {ADDRESS} has deleted={mailbox['deleted']} and message_count={mailbox['message_count']}"
    return None


run_reproduction(__doc__, reproduce, ("purge", "delete"))
