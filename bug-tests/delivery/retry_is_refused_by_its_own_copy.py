#!/usr/bin/env python3
"""A sender that missed the 250 gets 452 from the mailbox that its first attempt filled, until it bounces the stored email.

Trigger: the email takes over half of the quota. The control has no quota.
Expected (docs/protocols.md, "Repeated deliveries"): 250 for the repeat, and 452 for another email. Got: 452 for both.
"""

import smtplib
import sys

sys.dont_write_bytecode = True
from mail_cluster import HOST, Cluster, build_email, require_equal, run_script

MAILBOX = "ann@example.com"


def send_email(client, subject):
    content = build_email(subject, body=("x" * 98 + "\r\n") * 600)
    with client:
        client.ehlo("client.example.org")
        client.mail("sender@example.org", [f"SIZE={len(content)}"])
        code, _ = client.rcpt(MAILBOX)
        return client.data(content)[0] if code == 250 else code


def find_violation(options):
    with Cluster(options.base_port) as cluster:
        cluster.create_mailboxes(MAILBOX)
        if not options.control:
            cluster.run_command("mailbox", "set-quota", MAILBOX, "100KiB")
        smtp_port, lmtp_port = cluster.frontend["smtp_port"], cluster.frontend["lmtp_port"]
        require_equal(send_email(smtplib.SMTP(HOST, smtp_port), "first"), 250, "reply to the first attempt")
        codes = [send_email(smtplib.SMTP(HOST, smtp_port), "first"), send_email(smtplib.LMTP(HOST, lmtp_port), "first")]
        if not options.control:
            require_equal(send_email(smtplib.SMTP(HOST, smtp_port), "other"), 452, "reply to another email")
        require_equal(cluster.count_messages(MAILBOX), {"INBOX": 1}, "messages")
        return None if codes == [250, 250] else f"the repeats over SMTP and LMTP got {codes}"


if __name__ == "__main__":
    run_script(find_violation)
