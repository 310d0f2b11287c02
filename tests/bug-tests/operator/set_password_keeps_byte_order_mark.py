#!/usr/bin/env python3
"""`mailbox set-password` stores another password than the one in its input, and exits with 0.

Trigger: standard input is a file that Windows saved, with a UTF-8 byte order mark, or in Windows-1252.
With --control, both inputs are plain UTF-8.
Expected: the password logs in (ADM-3), or the input is refused, as by `mailbox create`.
Got: "Changed the password", and the user is locked out.
"""

import contextlib
import subprocess
import sys

sys.dont_write_bytecode = True
from local_cluster import LAUNCHER, Cluster, SetupError, run_script

ADDRESS = "ann@example.org"


def check_passwords(arguments):
    with Cluster(arguments.base_port, storage_node_count=1) as cluster:
        cluster.create_mailboxes(ADDRESS)
        command = [LAUNCHER, "mailbox", "set-password", ADDRESS, "--cluster", cluster.cluster_directory]
        failed_encodings = []
        for password, encoding in [("new-secret", "utf-8-sig"), ("grün-secret", "cp1252")]:
            line = f"{password}\r\n".encode("utf-8" if arguments.control else encoding)
            if subprocess.run(command, input=line).returncode == 0:
                try:
                    with contextlib.closing(cluster.open_session(ADDRESS, password=password)):
                        pass
                except SetupError as error:
                    print(error)
                    failed_encodings.append(encoding)
        return f"exit status 0, but the login fails for the encodings {failed_encodings}" if failed_encodings else None


run_script(check_passwords, 27200)
