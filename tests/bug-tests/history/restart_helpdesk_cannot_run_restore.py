#!/usr/bin/env python3
"""`mailbox restore` refuses a helpdesk token (restart-1).

Trigger:  a user expunges an email, and `mailbox restore` runs with a helpdesk token. The control sends that token's request to the API.
Expected: the email returns (docs/guide/deleted-mail.md, "Let a helpdesk restore").
Got:      the command first reads the feature level from `GET /cluster`, which a helpdesk token may not call, and exits with 1.
"""

import json
import re
import secrets
import subprocess
import sys

sys.dont_write_bytecode = True
from local_cluster import LocalCluster, build_email, run_reproduction, wait_until
from tools_support import count_messages, run_imap_commands, start_cluster

ADDRESS = "user@example.com"


def add_helpdesk_token(cluster: LocalCluster) -> str:
    token = secrets.token_hex(16)
    (token_path := cluster.directory / "helpdesk.token").write_text(token)
    token_path.chmod(0o600)
    path = cluster.directory / "config/storage1.yaml"
    entry = f"- {{name: helpdesk, token_file: {token_path}, role: helpdesk}}"
    path.write_text(re.sub(r"(?m)^( *tokens:\n)( *)", rf"\1\2{entry}\n\2", path.read_text()))
    cluster.kill_nodes("storage1")
    cluster.start_node("storage1")
    cluster.wait_until_healthy()
    return token


def reproduce(options) -> str | None:
    with start_cluster(LocalCluster(options.base_port, storage_node_count=1, shard_count=1)) as cluster:
        token = add_helpdesk_token(cluster)
        cluster.create_mailboxes([ADDRESS])
        wait_until(lambda: cluster.open_smtp().send_email([ADDRESS], build_email("invoice"))[0][0] == "ok", 60, "the delivery", 1)
        run_imap_commands(cluster, ADDRESS, "SELECT INBOX", r"STORE 1 +FLAGS (\Deleted)", "EXPUNGE")
        if options.control:
            cluster.token = token
            cluster.call_api("POST", f"/mailboxes/{ADDRESS}/restores", {})
        else:
            (client_path := cluster.directory / "helpdesk.yaml").write_text(json.dumps(
                {"admin_urls": [f"http://127.0.0.1:{cluster.ports['storage1']['admin']}"], "token_file": "helpdesk.token"}))
            command = [cluster.launcher, "--cluster", client_path, "mailbox"]
            subprocess.run([*command, "deleted", ADDRESS], stdin=subprocess.DEVNULL, check=True, timeout=120)
            result = subprocess.run([*command, "restore", ADDRESS], stdin=subprocess.DEVNULL, capture_output=True, text=True, timeout=120)
            if result.returncode:
                return f"`mailbox restore` exited with {result.returncode}: {result.stderr.strip()}"
        wait_until(lambda: count_messages(cluster, ADDRESS) == 1, 60, "the restored email")
        return None


run_reproduction(__doc__, reproduce)
