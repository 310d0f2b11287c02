#!/usr/bin/env python3
"""Over SMTP, an email that one mailbox refuses after the data gets no reply for its other recipient on a retry either.

Triggers: a quota refuses it, and the retry reaches another front-end; or only one recipient's trace fields move a tested
header field beyond 512 KiB. The control is the first trigger with one front-end.
Expected: the retry gets 452 for that recipient and 250 for the email. The recipient alone is then accepted at RCPT by the first
front-end, and gets the mailbox's own refusal. Got: the retry ends without a reply.
"""

import argparse
import sys

sys.dont_write_bytecode = True
from mail_cluster import Cluster, SmtpClient, build_email, require_equal, run_script

OTHER_MAILBOX = "bob@example.com"


def send_email(frontend: dict, recipients: list[str], content: bytes) -> list[str]:
    """Returns the reply codes of each RCPT and of the data."""
    with SmtpClient(frontend["smtp_port"], "EHLO mx.example.org") as client:
        client.send_command("MAIL FROM:<news@example.org>")
        codes = [client.send_command(f"RCPT TO:<{recipient}>")[:3] for recipient in recipients]
        if "250" not in codes:
            return codes
        client.send_command("DATA")
        client.connection.sendall(content + b".\r\n")
        return [*codes, client.read_reply()[:3]]


def find_violation(options: argparse.Namespace) -> str | None:
    with Cluster(options.base_port, frontend_count=2) as cluster:
        cluster.create_mailboxes("ann@example.com", OTHER_MAILBOX)
        if options.scenario == "quota" or options.control:
            cluster.run_command("mailbox", "set-quota", "ann@example.com", "10KiB")
            recipient, refusal, retry_index = "ann@example.com", "452", int(not options.control)
            content = build_email("issue", body=("x" * 98 + "\r\n") * 700)
        else:
            cluster.set_filter('if header :is "X-Padding" "a" { discard; }')
            recipient, refusal, retry_index = f"ann+{'t' * 800}@example.com", "552", 0
            content = b"Message-ID: <1@example.org>\r\n" + (b"X-Padding: " + b"x" * 87 + b"\r\n") * 5237 + b"\r\nText\r\n"
        recipients = [OTHER_MAILBOX, recipient]
        require_equal(send_email(cluster.frontend, recipients, content), ["250", "250", ""], "replies to the first attempt")
        replies = [send_email(cluster.frontends[retry_index], recipients, content), send_email(cluster.frontend, [recipient], content)]
        require_equal(cluster.count_messages(OTHER_MAILBOX), {"INBOX": 1}, f"messages of {OTHER_MAILBOX}")
        expected = [["250", "452", "250"], ["250", refusal]]
        return None if replies == expected else f"replies to the retries: expected {expected}, got {replies}"


if __name__ == "__main__":
    run_script(find_violation, lambda parser: parser.add_argument("--scenario", choices=["quota", "header"], default="quota"))
