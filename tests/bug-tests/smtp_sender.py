"""Delivers set-up mail as an MTA would: a node that misses its 2 s timeout answers 451 or closes the connection."""

import smtplib
import time

RETRY_TIMEOUT_SECONDS = 60


def send_until_accepted(port: int, client_name: str, sender: str, recipient: str, content: bytes) -> str:
    """Returns the text of the 250 reply. Any other reply than 451 raises at once, and so does the last attempt's failure."""
    deadline = time.monotonic() + RETRY_TIMEOUT_SECONDS
    while True:
        try:
            with smtplib.SMTP("127.0.0.1", port, client_name, 60) as client:
                client.ehlo()
                require_acceptance(*client.mail(sender))
                require_acceptance(*client.rcpt(recipient))
                return require_acceptance(*client.data(content))
        except (smtplib.SMTPServerDisconnected, smtplib.SMTPResponseException) as error:
            if getattr(error, "smtp_code", 451) != 451 or time.monotonic() > deadline:
                raise
            print(f"Repeating the delivery to {recipient} after: {error}")
            time.sleep(0.5)


def require_acceptance(code: int, text: bytes) -> str:
    if code != 250:
        raise smtplib.SMTPResponseException(code, text)
    return text.decode()
