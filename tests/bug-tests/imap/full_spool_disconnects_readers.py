#!/usr/bin/env python3
"""With a full spool disk, reads of a large email close the connection. Needs `unshare` with a mount namespace.

Trigger: a front-end's spool directory has no free space. INBOX holds one email with a 1 MB attachment. A client sends
FETCH BODYSTRUCTURE, FETCH BODY.PEEK[1] and SEARCH BODY, each in a new session. The control leaves the space free.
Expected (STO-6, IMP-2, LIM-4): the data, or a tagged NO [UNAVAILABLE] with the connection open.
Got: `BYE [UNAVAILABLE] Internal error` for each, while /readyz is 200 and `cluster status` is healthy.
"""

import base64
import contextlib
import os
import subprocess
import sys
import urllib.error
import urllib.request
from pathlib import Path

sys.dont_write_bytecode = True
from harness import HOST, Cluster, build_email, run_script

MAILBOX = "ann@example.com"
NAMESPACE_VARIABLE = "MAILREWIND_TEST_MOUNT_NAMESPACE"
COMMANDS = ("FETCH 1 (BODYSTRUCTURE)", "FETCH 1 (BODY.PEEK[1])", "SEARCH BODY invoice")


def get_readiness_status(cluster: Cluster) -> int:
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    try:
        return opener.open(f"http://{HOST}:{cluster.get_frontend()['admin_port']}/readyz", timeout=10).status
    except urllib.error.HTTPError as error:
        return error.code


def check_behaviour(cluster: Cluster, control: bool) -> str | None:
    cluster.create_mailboxes(MAILBOX)
    attachment = base64.encodebytes(os.urandom(1_000_000)).decode().replace("\n", "\r\n")
    body = f"--b\r\n\r\nThe invoice.\r\n--b\r\nContent-Type: application/pdf\r\n\r\n{attachment}--b--\r\n"
    cluster.deliver_emails(MAILBOX, build_email("large", body, "Content-Type: multipart/mixed; boundary=b\r\n"))
    spool_directory = Path(cluster.get_frontend()["data_directory"]) / "spool"
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=8m", "tmpfs", spool_directory], check=True)
    try:
        if not control:
            with contextlib.suppress(OSError):
                (spool_directory / "filler").write_bytes(bytes(9 << 20))
        closing_commands = []
        for command in COMMANDS:
            client = cluster.open_session(MAILBOX)
            client.require_ok("SELECT INBOX")
            reply = client.run_command(command)
            print(f"{command}: {reply.status} {reply.text} {[line[:80] for line in reply.untagged[-1:]]}")
            if reply.status == "CLOSED":
                closing_commands.append(command)
        status = cluster.run_cli("cluster", "status")
        print(f"/readyz {get_readiness_status(cluster)}, healthy {status['healthy']}, warnings {status['warnings']}")
    finally:
        subprocess.run(["umount", "--lazy", spool_directory])
    return f"these commands closed the connection: {closing_commands}" if closing_commands else None


if NAMESPACE_VARIABLE not in os.environ:
    os.environ[NAMESPACE_VARIABLE] = "1"
    os.execvp("unshare", ["unshare", "--map-root-user", "--mount", sys.executable, *sys.argv])
run_script(check_behaviour, 25200, "--frontends", 1)
