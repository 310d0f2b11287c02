#!/usr/bin/env python3
"""The socketmap answers OK for a recipient that RCPT refuses, so Postfix accepts the email and bounces it (client-4, SMT-9). Needs root and Postfix.

Trigger: the recipient is an existing mailbox with a +tag of 1,000 bytes. In the control, the tag has 100 bytes.
Expected: Postfix refuses the recipient, or delivers the email. It sends no bounce to the sender, who may be forged.
"""

import smtplib
import sys

sys.dont_write_bytecode = True
from assumptions_servers import POSTFIX_PORT_OFFSET, Postfix, SmtpSink, create_mail_cluster
from local_cluster import build_email, run_reproduction, wait_until


def reproduce(options) -> str | None:
    recipient = f"ann+{'a' * (100 if options.control else 1000)}@example.com"
    with SmtpSink(options.base_port) as sink, create_mail_cluster(options.base_port, POSTFIX_PORT_OFFSET) as cluster, \
            Postfix(cluster, options.base_port) as postfix:
        cluster.create_mailboxes(["ann@example.com"])
        try:
            postfix.send_email(recipient, build_email("first"))
        except smtplib.SMTPRecipientsRefused:
            return None
        status_line = wait_until(lambda: postfix.find_log_lines("status="), 30, "Postfix's delivery")[0]
        if "status=sent" in status_line:
            return None
        if not sink.wait_for_email("sender@checker.example", 30):
            raise RuntimeError(f"the email was neither delivered nor bounced: {status_line}")
        return f"Postfix accepted the recipient, and then sent a bounce: {status_line[status_line.index('status='):]}"


if __name__ == "__main__":
    run_reproduction(__doc__, reproduce)
