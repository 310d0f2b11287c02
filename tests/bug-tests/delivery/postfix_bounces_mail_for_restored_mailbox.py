#!/usr/bin/env python3
"""With the manual's Postfix settings, mail for a mailbox that an undo has restored is still refused with 550. Needs root.

Trigger: Postfix has the settings of the section "Postfix" in docs/guide/postfix-and-rspamd.md, which this script reads. A mailbox is
deleted by mistake, one sender tries it, and an undo cancels the deletion. The control leaves that attempt out.
Expected (UND-10, SMT-5; docs/guide/undo.md limits the loss to the time "while the mailbox was deleted"): RCPT gets no 5xx.
Got: 550, from Postfix's cache of failed verifications, which it refreshes only after 3 hours.
"""

import re
import sys
import textwrap
import time
from pathlib import Path

sys.dont_write_bytecode = True
from mail_cluster import Cluster, SmtpClient, require_equal, run_script
from mail_relay import Relay

MAILBOX = "ann@example.com"
# A corrected manual may leave a short negative cache.
MAX_REFUSAL_SECONDS = 75


def read_documented_settings(cluster):
    """Returns the guide's settings without its example ports."""
    section = Path("docs/guide/postfix-and-rspamd.md").read_text().partition("\n## Postfix\n")[2]
    settings = re.sub(r"(?m)^virtual_transport.*$", "", textwrap.dedent(section.split("```")[1]))
    return re.sub(r"(socketmap:inet:[\d.]+):\d+", rf"\1:{cluster.frontend['socketmap_port']}", settings) + "mynetworks =\n"


def check_recipient(relay):
    with SmtpClient(relay.smtp_port, "EHLO mx.example.org") as client:
        client.send_command("MAIL FROM:<sender@example.org>")
        return client.send_command(f"RCPT TO:<{MAILBOX}>")


def find_violation(options):
    with Cluster(options.base_port) as cluster, Relay(cluster, read_documented_settings(cluster)) as relay:
        cluster.create_mailboxes(MAILBOX)
        rewind_point = cluster.create_snapshot("start")
        cluster.run_command("mailbox", "delete", MAILBOX)
        if not options.control:
            require_equal(check_recipient(relay)[:1], "5", "reply class while the mailbox is deleted")
        cluster.run_undo(rewind_point, "--cancel-operation", "op1")
        cluster.open_imap_session(MAILBOX).logout()
        deadline = time.monotonic() + MAX_REFUSAL_SECONDS
        while (reply := check_recipient(relay)).startswith("5"):
            if time.monotonic() > deadline:
                return f"{MAX_REFUSAL_SECONDS} s after the mailbox returned, Postfix answers: {reply}"
            time.sleep(5)
        return None


if __name__ == "__main__":
    run_script(find_violation)
