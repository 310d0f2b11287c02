"""Generates the SMTP transactions of the scanner benchmark. Each depends only on the seed and its index."""

import base64
import email.utils
import random
from dataclasses import dataclass
from pydoc_data.topics import topics

MAILBOX_COUNT = 2000
LIST_SHARE = 0.007
TEXT_LINES = [line.strip() for topic in topics.values() for line in topic.splitlines() if len(line) > 50 and line.isascii()]


@dataclass(frozen=True)
class Transaction:
    index: int
    sender: str
    recipients: list[str]
    client_address: str
    client_name: str
    fields: list[tuple[str, str]]
    body: str

    def get_queue_id(self) -> str:
        return f"4Q{self.index:09X}"


def get_address(index: int) -> str:
    return f"user{index}@example.com"


def format_email(fields: list[tuple[str, str]], body: str) -> bytes:
    return ("".join(f"{name}: {value}\r\n" for name, value in fields) + "\r\n" + body).encode()


def create_body(generator: random.Random, domain: str) -> tuple[str, str]:
    """Returns the content type and the body: text, in 70% of emails with HTML, and in 15% with an attachment."""
    start = generator.randrange(len(TEXT_LINES))
    lines = TEXT_LINES[start : start + 3 + int(generator.lognormvariate(3.5, 0.9))]
    content_type, body = "text/plain; charset=us-ascii", "\r\n".join(lines) + "\r\n"
    if generator.random() < 0.7:
        html = "".join(f'<p style="margin:0;font-family:Arial,sans-serif">{line.replace("<", "&lt;")}</p>\r\n' for line in lines)
        html += "".join(f'<a href="https://{domain}/{generator.getrandbits(64):x}">More</a>\r\n' for _ in range(generator.randrange(8)))
        body = f"--b1\r\nContent-Type: {content_type}\r\n\r\n{body}--b1\r\nContent-Type: text/html\r\n\r\n<html><body>{html}</body></html>\r\n--b1--\r\n"
        content_type = 'multipart/alternative; boundary="b1"'
    if generator.random() < 0.15:
        attachment = generator.randbytes(min(5_000_000, int(generator.lognormvariate(11.9, 1.1))))
        body = f"--b2\r\nContent-Type: {content_type}\r\n\r\n{body}--b2\r\nContent-Type: application/octet-stream\r\n"
        body += "Content-Transfer-Encoding: base64\r\n\r\n" + base64.encodebytes(attachment).decode().replace("\n", "\r\n") + "--b2--\r\n"
        content_type = 'multipart/mixed; boundary="b2"'
    return content_type, body


def create_transaction(seed: int, index: int) -> Transaction:
    """`seed` is also the time of the Date field, in epoch seconds."""
    generator = random.Random(f"{seed} {index}")
    domain = f"sender{generator.randrange(500)}.example.net"
    author = f"author{generator.randrange(50)}@{domain}"
    is_list = generator.random() < LIST_SHARE
    is_spam = not is_list and generator.random() < 0.2
    if is_list:
        mailbox_indexes = set(generator.sample(range(MAILBOX_COUNT), generator.randint(50, 100)))
    else:
        mailbox_indexes = {int(MAILBOX_COUNT * generator.random() ** 3) for _ in range(generator.choice([1] * 18 + [2, 3]))}
    recipients = [get_address(mailbox_index) for mailbox_index in sorted(mailbox_indexes)]
    topic = generator.choice(["lottery", "WINNER!", "cheap $"] if is_spam else ["invoice", "meeting", "report", "Re: question?"])
    content_type, body = create_body(generator, domain)
    fields = [("Received", f"from hop{hop}.{domain} by mx.{domain} with ESMTPS; {email.utils.formatdate(seed)}") for hop in range(generator.randint(1, 4))]
    fields += [
        ("From", generator.choice([author, f"Some Author <{author}>"])),
        ("To", f"list@{domain}" if is_list else "undisclosed-recipients:;" if is_spam and generator.random() < 0.5 else ", ".join(recipients)),
        ("Subject", f"{topic} {generator.choice(TEXT_LINES)[:40].strip()}"),
        ("X-Index", str(index)),
        ("MIME-Version", "1.0"),
        ("Content-Type", content_type),
    ]
    optional_fields = [
        (0.6 if is_spam else 1, "Message-ID", f"<{seed}.{index}@{domain}>"),
        (0.8 if is_spam else 1, "Date", email.utils.formatdate(seed)),
        (1 if is_list else 0.2, "List-Unsubscribe", f"<https://{domain}/unsubscribe>"),
        (0.2, "Reply-To", generator.choice([author, "replies@example.org"])),
        (0.1, "X-Priority", str(generator.randint(1, 5))),
    ]
    fields += [(name, value) for share, name, value in optional_fields if generator.random() < share]
    if is_list:
        fields += [("List-Id", f"<list.{domain}>"), ("Precedence", "list")]
    sender = f"bounces@{domain}" if is_list or generator.random() < 0.2 else author
    return Transaction(index, sender, recipients, f"198.51.100.{generator.randint(1, 254)}", f"mx.{domain}", fields, body)
