#!/usr/bin/env python3
"""An undo that is only previewed and then aborted stops a running import for good (UND-1).

Trigger:  while `mailbox import` runs, an operator previews its cancellation, sees that it is the wrong operation, and aborts.
Expected: the import finishes, because an aborted undo changes nothing.
Got:      the import exits with 1, and the mailbox has only a part of its mail.
Control:  the aborted undo has no cancellation.
"""

import signal
import subprocess
import sys

sys.dont_write_bytecode = True
from local_cluster import LocalCluster, run_reproduction, wait_until
from tools_support import count_messages, start_cluster, write_maildir

ADDRESS = "ann@example.com"
EMAIL_COUNT = 500


def reproduce(options) -> str | None:
    with start_cluster(LocalCluster(options.base_port, storage_node_count=1, shard_count=1)) as cluster:
        cluster.create_mailboxes([ADDRESS])
        maildir = write_maildir(cluster.directory / "Maildir", {"INBOX": [f"email{index}" for index in range(EMAIL_COUNT)]})
        command = [cluster.launcher, "--cluster", cluster.directory, "mailbox", "import", ADDRESS, "--maildir", maildir]
        with subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True) as importer:
            wait_until(lambda: count_messages(cluster, ADDRESS), 120, "the first imported email", 0.01)
            importer.send_signal(signal.SIGSTOP)  # Stands for a large import, which outlasts the whole undo.
            try:
                operation = cluster.call_api("GET", "/operations")["operations"][0]
                cancelled_ids = [] if options.control else [operation["operation_id"]]
                undo_id = cluster.run_undo(to=operation["rewind_point"], cancel_operations=cancelled_ids, commit=False)["id"]
                cluster.call_api("POST", "/undo/abort", {})
                state = cluster.wait_for_undo(undo_id)["state"]
            finally:
                importer.send_signal(signal.SIGCONT)
            error_text = importer.communicate()[1].strip().splitlines()[-1:]
        message_count = count_messages(cluster, ADDRESS)
        if message_count != EMAIL_COUNT:
            return f"the undo is {state}; the import exited with {importer.returncode} after {message_count} of {EMAIL_COUNT} emails: {error_text}"
    return None


run_reproduction(__doc__, reproduce)
