#!/usr/bin/env python3
"""Cancelling a RENAME changes the folder's UIDVALIDITY and MAILBOXID, so mbsync stops synchronizing it (client-1, IMP-5, UND-6). Needs mbsync.

Trigger: mbsync has downloaded the folder Work. Another client renames it (scenario `rename`) or deletes it (`delete`), and an undo cancels that
client. In the control, that client moves all messages to Trash.
Expected: mbsync's next run succeeds, and downloads a message that has arrived in Work since.
"""

import contextlib
import shutil
import subprocess
import sys

sys.dont_write_bytecode = True
from local_cluster import PASSWORD, LocalCluster, build_email, run_reproduction
from outbox_support import commit_undo, create_rewind_point

ADDRESS = "ann@example.com"
INTRUDER_ADDRESS = "127.0.0.2"
CONFIGURATION = """IMAPStore remote
Host 127.0.0.1
Port {port}
User {address}
Pass {password}
SSLType None
AuthMechs LOGIN

MaildirStore local
Path {maildir}/
Inbox {maildir}/INBOX

Channel mail
Far :remote:
Near :local:
Patterns *
Create Near
Expunge Both
SyncState *
"""


def reproduce(options) -> str | None:
    if not shutil.which("mbsync"):
        raise RuntimeError("mbsync is not installed")
    with LocalCluster(options.base_port, storage_node_count=1, shard_count=2) as cluster:
        cluster.create_mailboxes([ADDRESS])
        maildir, configuration_path = cluster.directory / "maildir", cluster.directory / "mbsyncrc"
        maildir.mkdir()
        configuration_path.write_text(CONFIGURATION.format(port=cluster.ports["frontend1"]["imap"], address=ADDRESS, password=PASSWORD, maildir=maildir))

        def run_mbsync() -> subprocess.CompletedProcess:
            return subprocess.run(["mbsync", "--config", configuration_path, "--all"], capture_output=True, text=True, timeout=120)

        def get_identity() -> str:
            return owner.require_ok("STATUS Work (UIDVALIDITY MAILBOXID)").lines[0].decode().strip()

        owner = cluster.open_imap(ADDRESS)
        owner.require_ok("CREATE Work")
        for index in range(6):
            owner.require_ok("APPEND Work", build_email(f"old{index}"))
        # Without a gap in the UIDs, the new folder gets the same UIDs by coincidence, and mbsync recovers.
        for command in ("SELECT Work", r"STORE 2 +FLAGS (\Deleted)", "CLOSE"):
            owner.require_ok(command)
        run_mbsync().check_returncode()
        identity_before = get_identity()

        rewind_point = create_rewind_point(cluster)
        trigger = "RENAME Work Stolen" if options.scenario == "rename" else "DELETE Work"
        with contextlib.closing(cluster.open_imap(ADDRESS, source_address=INTRUDER_ADDRESS)) as intruder:
            for command in ("SELECT Work", "MOVE 1:* Trash") if options.control else (trigger,):
                intruder.require_ok(command)
        commit_undo(cluster, to=rewind_point, mailboxes=[ADDRESS], cancel_clients=[INTRUDER_ADDRESS])

        owner.require_ok("APPEND Work", build_email("later"))
        result = [run_mbsync() for _ in range(2)][-1]
        if result.returncode == 0 and any(b"Subject: later" in path.read_bytes() for path in (maildir / "Work").glob("*/*:2,*")):
            return None
        return f"{identity_before!r} became {get_identity()!r}; mbsync's second run exits with {result.returncode}: {result.stderr.splitlines()[-1]}"


if __name__ == "__main__":
    run_reproduction(__doc__, reproduce, ("rename", "delete"))
