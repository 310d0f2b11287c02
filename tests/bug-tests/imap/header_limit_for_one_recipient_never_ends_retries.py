#!/usr/bin/env python3
"""An SMTP transaction never gets a reply if the header limit refuses only some of its recipients.

Trigger: the filter tests Subject, which ends just below 512 KiB. The trace fields of a recipient with a longer address
move it beyond that limit.
Expected (docs/reference/protocols.md): the sender's retries end, with 552 or 250.
Got: one mailbox stores the email, and every attempt ends with a closed connection.
Control: Subject ends beyond the limit for both recipients.
"""

import smtplib
import sys

sys.dont_write_bytecode = True
from harness import HOST, Cluster, SetupError, run_script

ADDRESSES = ["a@example.com", "b" * 60 + "@example.com"]
ATTEMPT_COUNT = 5


def build_padded_email(padding_line_count: int) -> bytes:
    padding = (b"X-Padding: " + b"a" * 87 + b"\r\n") * padding_line_count
    return b"Message-ID: <1@example.org>\r\n" + padding + b"Subject: report\r\n\r\nText.\r\n"


def send_email(cluster: Cluster, sender: str, recipients: list[str], email: bytes) -> int | None:
    """Returns the code of the reply to the data, or None if the connection closes first."""
    try:
        with smtplib.SMTP(HOST, cluster.get_frontend()["smtp_port"], "client", timeout=60) as client:
            client.sendmail(sender, recipients, email)
            return 250
    except smtplib.SMTPDataError as error:
        return error.smtp_code
    except smtplib.SMTPServerDisconnected:
        return None


def check_behaviour(cluster: Cluster, control: bool) -> str | None:
    cluster.create_mailboxes(*ADDRESSES)
    cluster.run_cli("filter", "set", cluster.write_file("filter.sieve", 'if header :is "Subject" "spam" { discard; }'))
    email = build_padded_email(5250 if control else 5240)
    separate_codes = [send_email(cluster, "p@example.org", [address], email) for address in ADDRESSES]
    expected_codes = [552 if control else 250, 552]
    if separate_codes != expected_codes:
        raise SetupError(f"separate transactions: expected {expected_codes}, got {separate_codes}")
    codes = [send_email(cluster, "s@example.org", ADDRESSES, email) for _ in range(ATTEMPT_COUNT)]
    return None if 250 in codes or 552 in codes else f"none of {ATTEMPT_COUNT} attempts got a final reply: {codes}"


run_script(check_behaviour, 25200)
