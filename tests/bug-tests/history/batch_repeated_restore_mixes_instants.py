#!/usr/bin/env python3
"""The repetition of an interrupted `backup restore --mailbox` mixes two instants (batch-3; BAK-2, BAK-9).

Trigger:  the restore has no `--at`, and is killed during its export. The user moves 200 messages and expunges 200 others. The same command
          is repeated, as guide/cluster-backup allows. The control repeats it into a new directory.
Expected: the command is refused, or the Maildir has the mailbox of the instant that it prints.
Got:      it exits with 0 and prints the later instant, but has expunged messages, and moved ones in both folders.
"""

import contextlib
import subprocess
import sys

sys.dont_write_bytecode = True
from local_cluster import LocalCluster, build_email, run_reproduction, wait_until
from vault_backup import create_backup, create_store, list_maildir_subjects

ADDRESS = "ann@example.com"
MESSAGE_COUNT = 600
CHANGED_COUNT = 200


def reproduce_bug(options) -> str | None:
    subjects = [f"email{index:03}" for index in range(MESSAGE_COUNT)]
    with create_store() as store, LocalCluster(options.base_port, store.settings, storage_node_count=1, shard_count=1) as cluster:
        cluster.create_mailboxes([ADDRESS])
        with contextlib.closing(cluster.open_imap(ADDRESS)) as session:
            for subject in subjects:
                session.require_ok("APPEND Archive", build_email(subject, size_bytes=20_000))
        create_backup(cluster)
        maildir = cluster.directory / "first"
        arguments = ("backup", "restore", "--mailbox", ADDRESS, "--maildir")
        with subprocess.Popen([cluster.launcher, "--cluster", cluster.directory, *arguments, maildir], stdin=subprocess.DEVNULL) as process:
            try:
                wait_until(lambda: len(list(maildir.glob(".Archive/cur/*"))) >= CHANGED_COUNT, 120, "the export's first files", 0.002)
            finally:
                process.kill()
        if process.returncode == 0:
            raise RuntimeError("the restore ended before SIGKILL")
        with contextlib.closing(cluster.open_imap(ADDRESS)) as session:
            session.require_ok("SELECT Archive")
            session.require_ok(f"UID MOVE {','.join(map(str, range(1, 2 * CHANGED_COUNT, 2)))} Trash")
            session.require_ok(rf"UID STORE 1:{2 * CHANGED_COUNT} +FLAGS.SILENT (\Deleted)")
            session.require_ok("EXPUNGE")
        create_backup(cluster)
        maildir = cluster.directory / "second" if options.control else maildir
        result = cluster.run_command(*arguments, maildir)
        if result.returncode != 0:
            if "is not empty" in result.stderr:
                return None
            raise RuntimeError(f"the repeated restore exited with {result.returncode}: {result.stderr}")
        expected = subjects[:2 * CHANGED_COUNT:2] + subjects[2 * CHANGED_COUNT:]
        found = list_maildir_subjects(maildir)
        if found in (expected, subjects):
            return None
        return (f"the Maildir has {len(found) - len(set(found))} duplicates and {len(set(found) - set(expected))} expunged messages; "
                f"the command prints {result.stdout.splitlines()[0]!r}")


if __name__ == "__main__":
    run_reproduction(__doc__, reproduce_bug)
