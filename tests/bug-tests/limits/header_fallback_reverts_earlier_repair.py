#!/usr/bin/env python3
"""A second undo moves a repaired email with a large header back to where the faulty filter put it.

Trigger: a faulty filter files an email with 600 KB of Cc fields into Trash, and an undo returns it to INBOX. A second undo
of the same range adds an unrelated rule that tests Cc. The control has 60 KB of Cc fields.
Expected (RUL-1): the email stays in INBOX, where both repairs file it.
Got: it is in Trash again, because the fallback is the verdict of the delivery and not that of the present timeline.
"""

import re
import sys

sys.dont_write_bytecode = True
from harness import Cluster, SetupError, run_check

ADDRESS = "user@example.com"
SECOND_REPAIR = 'require "fileinto"; if header :contains "Cc" "list@example.net" { fileinto "Archive"; }'


def list_folders_with_email(cluster):
    session = cluster.open_imap(ADDRESS)
    folders = []
    for folder in ("INBOX", "Archive", "Junk", "Trash"):
        session.require_ok(f"EXAMINE {folder}")
        if re.search(rb"SEARCH \d", b"".join(session.require_ok("SEARCH UNKEYWORD $UndoNotice"))):
            folders.append(folder)
    session.close()
    return folders


def run_undo(cluster, version, source):
    repair_file = cluster.write_file("repair.sieve", source)
    cluster.run_json("undo", "run", "--to", f"filter:{version}", "--filter", repair_file, "--override-later-filters", "--yes")


def check(arguments):
    with Cluster(arguments.base_port, heap="512MiB", shard_count=1) as cluster:
        cluster.create_mailboxes([ADDRESS])
        version = cluster.set_filter('require "fileinto"; fileinto "Trash";')
        fields = "".join(f"Cc: member{index:06}@example.org\r\n" for index in range(2_000 if arguments.control else 20_000))
        reply = cluster.send_email([ADDRESS], f"Subject: a\r\n{fields}\r\nbody\r\n".encode())
        run_undo(cluster, version, "keep;")
        if (folders := list_folders_with_email(cluster)) != ["INBOX"]:
            raise SetupError(f"after the reply {reply!r} and the first undo, the email is in {folders}")
        run_undo(cluster, version, SECOND_REPAIR)
        folders = list_folders_with_email(cluster)
        return folders != ["INBOX"], f"after the second undo the email is in {folders}"


run_check(check, 28200)
