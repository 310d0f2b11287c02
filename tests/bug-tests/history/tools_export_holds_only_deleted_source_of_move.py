#!/usr/bin/env python3
"""An export during a move by COPY has only the source, marked \\Deleted, so the restored email is lost at the next CLOSE (EXP-1).

Trigger:  while `mailbox export` downloads INBOX, the user moves an email from Projects to Archive with COPY and STORE \\Deleted, and
          expunges later, as mutt and Outlook do. The export is then restored into a new mailbox.
Expected: the export has one instant: the unmarked source, or the copy.
Got:      exit status 0, no copy, and the source with \\Deleted. No instant had that state. The client's first CLOSE removes the email.
Control:  the user expunges immediately, which makes the export list both folders again.
"""

import contextlib
import subprocess
import sys

sys.dont_write_bytecode = True
from local_cluster import LocalCluster, build_email, run_reproduction, wait_until
from tools_support import run_imap_commands, start_cluster
from vault_backup import read_mailbox, run_json

ADDRESS = "ann@example.com"
RESTORED_ADDRESS = "restored@example.com"
INBOX_DOUBLING_COUNT = 11


def reproduce(options) -> str | None:
    with start_cluster(LocalCluster(options.base_port, storage_node_count=1, shard_count=1)) as cluster:
        cluster.create_mailboxes([ADDRESS, RESTORED_ADDRESS])
        maildir = cluster.directory / "export"
        with contextlib.closing(cluster.open_imap(ADDRESS)) as session:
            session.require_ok("APPEND INBOX", build_email("filler"))
            session.require_ok("SELECT INBOX")
            for _ in range(INBOX_DOUBLING_COUNT):
                session.require_ok("COPY 1:* INBOX")
            session.require_ok("CREATE Projects")
            session.require_ok("APPEND Projects", build_email("contract"))
            session.require_ok("SELECT Projects")
            command = [cluster.launcher, "--cluster", cluster.directory, "mailbox", "export", ADDRESS, "--maildir", maildir]
            with subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=subprocess.DEVNULL) as export:
                wait_until(lambda: (maildir / "mailrewind-source").exists(), 120, "the start of the export", 0.005)
                session.require_ok("COPY 1 Archive")
                session.require_ok("STORE 1 +FLAGS (\\Deleted)")
                if options.control:
                    session.require_ok("EXPUNGE")
                if (maildir / ".Projects").exists():
                    raise RuntimeError("the export reached Projects before the move")
            if export.returncode != 0:
                raise RuntimeError(f"`mailbox export` exited with {export.returncode}")
        for folder in ("Projects", "Archive"):
            run_json(cluster, "mailbox", "import", RESTORED_ADDRESS, "--maildir", maildir / f".{folder}")
        restored = {folder: [message["flags"] for message in messages] for folder, messages in read_mailbox(cluster, RESTORED_ADDRESS).items()}
        run_imap_commands(cluster, RESTORED_ADDRESS, "SELECT Projects", "CLOSE")
        return None if read_mailbox(cluster, RESTORED_ADDRESS) else f"the restored messages had the flags {restored}; after CLOSE, no folder has the email"


run_reproduction(__doc__, reproduce)
