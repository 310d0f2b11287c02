#!/usr/bin/env python3
"""A delivery that declares no SIZE takes a mailbox over its quota.

Trigger: a mailbox with a quota of 10 KiB receives an email of 1 MB. The control declares the size in MAIL.
Expected: 452. Got: 250.
"""

import smtplib
import sys

sys.dont_write_bytecode = True
from harness import HOST, Cluster, build_email, run_script

ADDRESS = "user@example.com"


def check_behaviour(cluster: Cluster, control: bool) -> str | None:
    cluster.create_mailboxes(ADDRESS)
    cluster.run_cli("mailbox", "set-quota", ADDRESS, "10KiB")
    email = build_email("large", ("x" * 98 + "\r\n") * 10_000)
    with smtplib.SMTP(HOST, cluster.get_frontend()["smtp_port"], "client.example.org", timeout=60) as client:
        client.ehlo()
        client.mail("sender@example.org", [f"SIZE={len(email)}"] if control else [])
        code, _ = client.rcpt(ADDRESS)
        if code == 250:
            code, _ = client.data(email)
    return f"an email of {len(email)} bytes was accepted" if code == 250 else None


run_script(check_behaviour, 25200)
