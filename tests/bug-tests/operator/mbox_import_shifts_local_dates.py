#!/usr/bin/env python3
"""An mbox import silently shifts every date that Dovecot wrote on a machine whose zone is not UTC. Needs doveadm.

Trigger: with TZ=America/New_York, Dovecot saves an email to an mbox, whose separator has the local time and no zone.
The import runs with the same TZ. With --control, TZ is UTC.
Expected (MIG-2, MIG-6): INTERNALDATE is the instant that Dovecot reports, or the import lists the email and exits with 1.
Got: exit status 0 without a warning, and INTERNALDATE is 4 or 5 hours early.
"""

import argparse
import datetime
import os
import pwd
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

sys.dont_write_bytecode = True
from local_cluster import Cluster, create_email, run_script

ADDRESS = "ann@example.org"


def save_with_dovecot(directory: Path) -> int:
    """Writes the file `inbox` in `directory`, and returns its email's received date in seconds since 1970."""
    user = pwd.getpwnam("nobody") if os.getuid() == 0 else pwd.getpwuid(os.getuid())
    shutil.chown(directory, user.pw_uid)
    configuration = directory / "dovecot.conf"
    configuration.write_text(
        f"base_dir = {directory}/run\nssl = no\nstats_writer_socket_path =\nlog_path = /dev/stderr\n"
        f"mail_location = mbox:{directory}/mail:INBOX={directory}/inbox\n"
    )

    def run_doveadm(*arguments: str, content: bytes = b"") -> str:
        environment = {"USER": user.pw_name, "HOME": str(directory), "TZ": os.environ["TZ"], "PATH": os.environ["PATH"]}
        command = ["doveadm", "-c", str(configuration), *arguments]
        identity = {"user": user.pw_uid, "group": user.pw_gid}
        return subprocess.check_output(command, input=content, env=environment, cwd=directory, **identity).decode()

    run_doveadm("save", content=create_email("local"))
    return int(run_doveadm("fetch", "date.received.unixtime", "mailbox", "INBOX").split()[-1])


def check_import(arguments: argparse.Namespace) -> str | None:
    os.environ["TZ"] = "UTC" if arguments.control else "America/New_York"
    with tempfile.TemporaryDirectory() as name, Cluster(arguments.base_port, storage_node_count=1) as cluster:
        expected_seconds = save_with_dovecot(Path(name))
        mbox = Path(name, "inbox")
        print(mbox.read_text().splitlines()[0])
        cluster.create_mailboxes(ADDRESS)
        exit_status, result = cluster.run_command("mailbox", "import", ADDRESS, "--mbox", mbox)
        print(exit_status, result)
        date = cluster.open_session(ADDRESS).read_folder("INBOX")[1][0]["date"]
        shift_seconds = datetime.datetime.strptime(date, "%d-%b-%Y %H:%M:%S %z").timestamp() - expected_seconds
        if shift_seconds == 0 or exit_status == 1:
            return None
        return f"INTERNALDATE {date} differs from Dovecot's by {shift_seconds:.0f} s, and the exit status is 0"


run_script(check_import, 27200)
