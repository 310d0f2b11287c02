#!/usr/bin/env python3
"""Postfix answers 550 for an existing mailbox whose address has the Armenian letter U+0587 (session-4; SMT-1, SMT-9). Needs root and Postfix.

Trigger: the local part is the name Arevik. Postfix case-folds the socketmap key, which turns U+0587 into U+0565 U+0582. In the control, the
name is Aram.
Expected: Postfix accepts the recipient, as the front-end's own RCPT does.
"""

import sys

sys.dont_write_bytecode = True
from assumptions_servers import POSTFIX_PORT_OFFSET, Postfix, SmtpSink, create_mail_cluster
from client_postfix_refuses_address_with_sharp_s import send_email
from local_cluster import run_reproduction


def reproduce(options) -> str | None:
    address = ("\u0561\u0580\u0561\u0574" if options.control else "\u0561\u0580\u0587\u056b\u056f") + "@example.com"
    with SmtpSink(options.base_port), create_mail_cluster(options.base_port, POSTFIX_PORT_OFFSET) as cluster, \
            Postfix(cluster, options.base_port) as postfix:
        cluster.create_mailboxes([address])
        if refusal := send_email(cluster.ports["frontend1"]["smtp"], address, "direct"):
            raise RuntimeError(f"the front-end refuses {address}: {refusal}")
        if refusal := send_email(postfix.port, address, "relayed"):
            return f"the front-end accepts {address}, but Postfix answers {refusal[0]} {refusal[1].decode(errors='replace')}"
        return None


if __name__ == "__main__":
    run_reproduction(__doc__, reproduce)
