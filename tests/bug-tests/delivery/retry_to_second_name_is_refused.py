#!/usr/bin/env python3
"""The retry of an email that filled its mailbox gets 452 for the mailbox's second name, until its sender bounces it (salt-1).

Trigger: one transaction names ann and ann+work, and its email takes over half of the quota. The control names only ann.
Expected (docs/reference/protocols.md, "A repeat needs no room"): 250 for each recipient of the repeat. Got: 250 and 452.
"""

import sys

sys.dont_write_bytecode = True
from mail_cluster import Cluster, SmtpClient, build_email, require_equal, run_script

MAILBOX = "ann@example.com"
CONTENT = build_email("first", body=("x" * 98 + "\r\n") * 600)


def send_email(cluster, recipients):
    """Returns the code of each RCPT."""
    with SmtpClient(cluster.frontend["smtp_port"], "EHLO client.example.org") as client:
        client.send_command(f"MAIL FROM:<sender@example.org> SIZE={len(CONTENT)}")
        codes = [client.send_command(f"RCPT TO:<{recipient}>")[:3] for recipient in recipients]
        if "250" in codes:
            require_equal(client.send_command("DATA")[:3], "354", "reply to DATA")
            require_equal(client.send_command(CONTENT.decode() + ".")[:3], "250", "reply to the content")
        return codes


def find_violation(options):
    recipients = [MAILBOX] if options.control else [MAILBOX, "ann+work@example.com"]
    expected_codes = ["250"] * len(recipients)
    with Cluster(options.base_port) as cluster:
        cluster.create_mailboxes(MAILBOX)
        cluster.run_command("mailbox", "set-quota", MAILBOX, "100KiB")
        require_equal(send_email(cluster, recipients), expected_codes, "replies to the first attempt")
        codes = send_email(cluster, recipients)
        require_equal(cluster.count_messages(MAILBOX), {"INBOX": 1}, "messages")
        if codes == expected_codes:
            return None
        return f"the repeat got {codes}, and its second recipient alone got {send_email(cluster, recipients[1:])}"


if __name__ == "__main__":
    run_script(find_violation)
