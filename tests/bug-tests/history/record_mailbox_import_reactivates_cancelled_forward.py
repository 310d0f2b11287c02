#!/usr/bin/env python3
"""Restoring one mailbox from the backup silently activates the intruder's forward that an undo has removed (guide/outgoing-mail).

Trigger:  an intruder activates a `redirect` script in a mailbox without scripts. `--cancel-client` removes it. Later the operator follows
          "Restore one mailbox" (`backup restore --mailbox`, `mailbox import`) with an instant before that undo.
Expected: the forward stays off, as it does after a deactivation.
Got:      the import exits with 0, and new mail goes to the intruder again.
Control:  the operator deactivates the script instead of cancelling its upload.
"""

import base64
import contextlib
import sys
import time

sys.dont_write_bytecode = True
from local_cluster import PASSWORD, Connection, build_email, run_reproduction
from record_support import LoggedCluster, RelayServer, create_backup_settings, deliver_email, log_progress, poll_until, run_checked

ADDRESS, INTRUDER_ADDRESS = "ann@example.org", "127.0.0.2"
SOURCE = 'require "copy"; redirect :copy "intruder@remote.example";'


def activate_forward(cluster: LoggedCluster) -> None:
    credentials = base64.b64encode(f"\0{ADDRESS}\0{PASSWORD}".encode()).decode()
    with contextlib.closing(Connection(cluster.ports["frontend1"]["managesieve"], INTRUDER_ADDRESS)) as connection:
        for command in ("", f'AUTHENTICATE "PLAIN" "{credentials}"\r\n', f'PUTSCRIPT "rules" {{{len(SOURCE)}+}}\r\n{SOURCE}\r\n',
                        'SETACTIVE "rules"\r\n'):
            connection.socket.sendall(command.encode())
            while not (line := connection.read_line()).startswith((b"OK", b"NO", b"BYE")):
                pass
            if not line.startswith(b"OK"):
                raise RuntimeError(f"{command}: {line!r}")


def reproduce(options) -> str | None:
    relay_port = options.base_port + 190
    with create_backup_settings() as settings, RelayServer(relay_port) as relay, LoggedCluster(
            options.base_port, (*settings, f"--set=relay.address=127.0.0.1:{relay_port}"), storage_node_count=1, shard_count=1) as cluster:
        cluster.create_mailboxes([ADDRESS])
        deliver_email(cluster, [ADDRESS], build_email("old"))
        run_checked(cluster, "backup", "create")
        cluster.call_api("POST", "/snapshots", {"name": "before"})
        activate_forward(cluster)
        time.sleep(1)
        instant = cluster.call_api("GET", "/backup")["time"]
        time.sleep(1)
        if options.control:
            cluster.call_api("PUT", f"/mailboxes/{ADDRESS}/active-script", {"name": ""})
        elif cluster.run_undo(to="snapshot:before", mailboxes=[ADDRESS], cancel_clients=[INTRUDER_ADDRESS])["state"] != "committed":
            raise RuntimeError("the undo did not commit")
        log_progress(f"before the import: {cluster.call_api('GET', f'/mailboxes/{ADDRESS}/scripts')}")
        run_checked(cluster, "backup", "create")
        maildir = cluster.directory / "recovered"
        run_checked(cluster, "backup", "restore", "--mailbox", ADDRESS, "--maildir", maildir, "--at", instant)
        result = cluster.run_command("mailbox", "import", ADDRESS, "--maildir", maildir)
        log_progress(f"`mailbox import` exited with {result.returncode}: {' '.join(result.stdout.split())}")
        deliver_email(cluster, [ADDRESS], build_email("secret"))
        if poll_until(lambda: relay.accepted, 8):
            return f"the import exited with {result.returncode}, and new mail went to {relay.accepted[0][0]}"
        return None


run_reproduction(__doc__, reproduce)
