#!/usr/bin/env python3
r"""mbsync drops a queued flag change of a message that an undo has moved. Needs mbsync.

Trigger: mbsync downloads a misfiled email, and the user flags the local file. An undo moves the email to INBOX, and mbsync
runs again. In the control, mbsync also runs before the undo.
Expected (docs/reference/reliability.md, "Offline changes to mail that an undo moves"): the email is in INBOX without the flag,
and the notice says to check offline changes. The control keeps the flag.
"""

import subprocess
import sys

sys.dont_write_bytecode = True
from misfiled_mail import ADDRESS, deliver_misfiled_mail
from undo_support import HOST, NOTICE_KEYWORD, PASSWORD, Cluster, run_script

CONFIGURATION = """IMAPStore remote
Host {host}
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
Patterns INBOX Junk
Create Near
Expunge Both
SyncState *
"""


def check_flag(cluster: Cluster, is_control: bool) -> str | None:
    rewind_point, folder, _ = deliver_misfiled_mail(cluster, 1)
    maildir, configuration_path = cluster.work_directory / "maildir", cluster.work_directory / "mbsyncrc"
    maildir.mkdir()
    configuration_path.write_text(CONFIGURATION.format(host=HOST, port=cluster.imap_port, address=ADDRESS, password=PASSWORD, maildir=maildir))

    def run_mbsync() -> None:
        subprocess.run(["mbsync", "--config", configuration_path, "--all"], check=True, timeout=120)

    run_mbsync()
    (path,) = (maildir / folder).glob("*/*:2,*")
    path.rename(maildir / folder / "cur" / (path.name + "F"))
    if is_control:
        run_mbsync()
    cluster.run_undo(rewind_point, filter="keep;")
    run_mbsync()
    (message,) = (message for message in cluster.list_messages(ADDRESS) if NOTICE_KEYWORD not in message["flags"])
    if message["folder"] != "INBOX" or (r"\Flagged" in message["flags"]) != is_control:
        return f"the email in {message['folder']} has the flags {message['flags']}"
    is_mentioned = any(b"while offline" in file.read_bytes() for file in (maildir / "INBOX").glob("*/*:2,*"))
    return None if is_mentioned else "the notice does not mention offline changes"


run_script(check_flag, __doc__, 24200)
