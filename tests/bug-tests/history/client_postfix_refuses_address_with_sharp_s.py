#!/usr/bin/env python3
"""Postfix, set up as the guide says, answers 550 for an existing mailbox whose address has U+00DF (client-3, SMT-1, SMT-9). Needs root and Postfix.

Trigger: the mailbox has a sharp s in its local part (scenario `local-part`) or its domain (`domain`). Postfix case-folds the socketmap key, which
turns that letter into "ss". In the control, the address has U+00FC instead.
Expected: Postfix accepts the recipient, as the front-end's own RCPT does, and the email arrives.
"""

import contextlib
import smtplib
import sys

sys.dont_write_bytecode = True
from assumptions_servers import HOST, POSTFIX_PORT_OFFSET, Postfix, SmtpSink, create_mail_cluster
from local_cluster import build_email, run_reproduction, wait_until


def send_email(port: int, recipient: str, subject: str) -> tuple[int, bytes] | None:
    """Returns the reply to RCPT if that is a refusal."""
    with smtplib.SMTP(HOST, port, "checker.example", timeout=60) as client:
        try:
            client.sendmail("sender@checker.example", [recipient], build_email(subject), mail_options=["SMTPUTF8"])
        except smtplib.SMTPRecipientsRefused as error:
            return error.recipients[recipient]
    return None


def reproduce(options) -> str | None:
    letter = "\u00fc" if options.control else "\u00df"
    address = f"wei{letter}@example.com" if options.scenario == "local-part" else f"info@stra{letter}e.example"
    settings = f"virtual_mailbox_domains = {address.partition('@')[2]}"
    with SmtpSink(options.base_port), create_mail_cluster(options.base_port, POSTFIX_PORT_OFFSET) as cluster, \
            Postfix(cluster, options.base_port, settings) as postfix:
        cluster.create_mailboxes([address])
        if refusal := send_email(cluster.ports["frontend1"]["smtp"], address, "direct"):
            raise RuntimeError(f"the front-end refuses {address}: {refusal}")
        if refusal := send_email(postfix.port, address, "relayed"):
            return f"the front-end accepts {address}, but Postfix answers {refusal[0]} {refusal[1].decode(errors='replace')}"
        with contextlib.suppress(TimeoutError):
            wait_until(lambda: postfix.find_log_lines("status=sent (250 2.0.0 Accepted as"), 30, "Postfix's delivery")
            return None
        raise RuntimeError(f"Postfix has not delivered the email: {postfix.find_log_lines('status=')}")


if __name__ == "__main__":
    run_reproduction(__doc__, reproduce, ("local-part", "domain"))
