#!/usr/bin/env python3
"""A session that repeats the deletions of two repaired folders in turn is refused every time (witness-4).

Trigger:  an undo returns one email to each of the folders A and B. One session sends `DELETE A` and `DELETE B`, three times.
Expected: "The same session's repetition succeeds", so the second round deletes both folders.
Got:      all six commands get `NO [CANNOT]`, which asks for a repetition.
Control:  each command is repeated before the next folder's.
"""

import sys

sys.dont_write_bytecode = True
from local_cluster import build_email, run_reproduction
from rules_support import Mailbox, create_cluster, create_snapshot


def reproduce_bug(options) -> str | None:
    with create_cluster(options.base_port) as cluster:
        mailbox = Mailbox(cluster)
        for folder in "AB":
            mailbox.run_commands(f"CREATE {folder}", (f"APPEND {folder}", build_email(folder)))
        point = create_snapshot(cluster)
        for folder in "AB":
            mailbox.run_intruder_commands(f"SELECT {folder}", "MOVE 1 Trash")
        mailbox.cancel_intruder(point)
        session = cluster.open_imap(mailbox.address)
        replies = [session.execute(f"DELETE {folder}").text for folder in ("AABB" if options.control else "ABABAB")]
        assert replies[0].startswith("NO [CANNOT]"), replies
        folders = {"A", "B"} & set(mailbox.list_folders())
    return f"the folders {sorted(folders)} remain after the replies {replies}" if folders else None


if __name__ == "__main__":
    run_reproduction(__doc__, reproduce_bug)
