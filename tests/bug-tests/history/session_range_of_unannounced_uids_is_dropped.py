#!/usr/bin/env python3
"""A queued MOVE or COPY of a UID range gets OK and no effect on a connection that was never told of its last UID (session-2; RUL-10).

Trigger: a mail program has two connections. The first selects Junk and then sends nothing. Two emails are misfiled into Junk, and the program
lists them on the second. An undo moves them to INBOX. The program sends `UID MOVE 1:2 Archive` (scenario `move`) or `UID COPY 1:2 Archive`
(`copy`) on the first connection. In the control, that connection selects Junk after the undo.
Expected: the command is forwarded or refused.
"""

import contextlib
import sys

sys.dont_write_bytecode = True
from local_cluster import LocalCluster, run_reproduction
from outbox_support import commit_undo, create_rewind_point, deliver_email, list_subjects

ADDRESS = "ann@example.com"
SUBJECTS = ["first", "second"]


def reproduce(options) -> str | None:
    with LocalCluster(options.base_port, storage_node_count=1, shard_count=2) as cluster:
        cluster.create_mailboxes([ADDRESS])
        rewind_point = create_rewind_point(cluster)
        cluster.set_filter('require "fileinto"; fileinto "Junk";')
        with contextlib.closing(cluster.open_imap(ADDRESS)) as writer, contextlib.closing(cluster.open_imap(ADDRESS)) as reader:
            writer.require_ok("SELECT Junk")
            for subject in SUBJECTS:
                deliver_email(cluster, ADDRESS, subject)
            first_uid, last_uid = (message["uid"] for message in reader.list_messages("Junk"))
            commit_undo(cluster, to=rewind_point, filter="keep;")
            if options.control:
                writer.require_ok("SELECT Junk")
            command = f"UID {options.scenario.upper()} {first_uid}:{last_uid} Archive"
            reply = writer.execute(command)
        subjects = list_subjects(cluster, ADDRESS)
        if reply.outcome != "ok" or subjects.get("Archive") == SUBJECTS:
            return None
        return f"`{command}` got {reply.text!r}, but the mailbox has {subjects}"


if __name__ == "__main__":
    run_reproduction(__doc__, reproduce, ("move", "copy"))
