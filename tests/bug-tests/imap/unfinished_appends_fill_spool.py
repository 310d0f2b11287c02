#!/usr/bin/env python3
"""One mailbox's unfinished APPEND commands fill a front-end's spool. Needs `unshare` with a mount namespace.

Trigger: the spool has 16 MiB. Two sessions each send 8 MiB of an APPEND and wait. The control sends no APPEND.
Expected: another mailbox still receives an email of 1 MB. Got: 452.
"""

import os
import smtplib
import subprocess
import sys
import time

sys.dont_write_bytecode = True
from harness import Cluster, build_email, run_script

ADDRESS = "user@example.com"
OTHER_ADDRESS = "other@example.com"
NAMESPACE_VARIABLE = "MAILREWIND_TEST_MOUNT_NAMESPACE"


def check_behaviour(cluster: Cluster, control: bool) -> str | None:
    cluster.create_mailboxes(ADDRESS)
    cluster.create_mailboxes(OTHER_ADDRESS)
    spool_directory = os.path.join(cluster.get_frontend()["data_directory"], "spool")
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=16m", "tmpfs", spool_directory], check=True)
    try:
        sessions = [cluster.open_session(ADDRESS) for _ in range(0 if control else 2)]
        for session in sessions:
            session.socket.sendall(b"a APPEND INBOX {20000000+}\r\n" + b"x" * ((8 << 20) - 100_000))
        time.sleep(3)
        cluster.deliver_emails(OTHER_ADDRESS, build_email("large", ("x" * 98 + "\r\n") * 10_000))
        return None
    except smtplib.SMTPResponseException as error:
        return f"the other mailbox's delivery got {error.smtp_code}"
    finally:
        subprocess.run(["umount", "--lazy", spool_directory])


if NAMESPACE_VARIABLE not in os.environ:
    os.environ[NAMESPACE_VARIABLE] = "1"
    os.execvp("unshare", ["unshare", "--map-root-user", "--mount", sys.executable, *sys.argv])
run_script(check_behaviour, 25200, "--frontends", 1)
