#!/usr/bin/env python3
"""A Maildir import exits with 0 but omits an email that its user moves on the old server meanwhile. Needs Linux.

Trigger: clients still use the old server, as docs/guide/migration.md allows until the import has ended. One moves an email
from Archive to INBOX after the import has listed INBOX and before it lists Archive; inotify times the move.
With --control, the move precedes the import.
Expected (MIG-6): the email is imported, or listed with exit status 1, as one that moves after the listing is.
Got: exit status 0 without a warning, and no folder holds the email.
"""

import argparse
import ctypes
import json
import os
import select
import sys
from pathlib import Path

sys.dont_write_bytecode = True
from local_cluster import Cluster, SetupError, create_email, run_script

ADDRESS = "ann@example.org"
MESSAGE_COUNT = 500
IN_OPEN = 0x20


def watch_file(path: Path) -> int:
    """Returns a file descriptor that becomes readable when a process opens `path`."""
    libc = ctypes.CDLL(None)
    descriptor = libc.inotify_init()
    if libc.inotify_add_watch(descriptor, os.fsencode(path), IN_OPEN) < 0:
        raise SetupError(f"inotify_add_watch failed for {path}")
    return descriptor


def check_import(arguments: argparse.Namespace) -> str | None:
    with Cluster(arguments.base_port, storage_node_count=1) as cluster:
        cluster.create_mailboxes(ADDRESS)
        inbox = cluster.directory / "Maildir"
        archive = inbox / ".Archive"
        for directory in (inbox, archive):
            (directory / "cur").mkdir(parents=True)
        names = [f"1600000000.M{index}.host:2,S" for index in range(MESSAGE_COUNT)]
        for index, name in enumerate(names):
            (archive / "cur" / name).write_bytes(create_email(f"email-{index}"))
        uid_list = archive / "dovecot-uidlist"
        uid_list.write_text("3 V7 N1\n" + "".join(f"{uid} :{name.split(':')[0]}\n" for uid, name in enumerate(names, 1)))

        def move_email() -> None:
            (archive / "cur" / names[0]).rename(inbox / "cur" / names[0])

        if arguments.control:
            move_email()
        descriptor = watch_file(uid_list)
        process = cluster.start_command("mailbox", "import", ADDRESS, "--maildir", inbox)
        if not arguments.control and select.select([descriptor], [], [], 60)[0]:
            move_email()
        result = json.loads(process.communicate(timeout=300)[0])
        print(process.returncode, result)
        stored_count = sum(map(len, cluster.list_subjects(ADDRESS).values()))
        if stored_count == MESSAGE_COUNT or process.returncode == 1:
            return None
        return f"exit status {process.returncode}, and the mailbox holds {stored_count} of {MESSAGE_COUNT} emails"


run_script(check_import, 27200)
