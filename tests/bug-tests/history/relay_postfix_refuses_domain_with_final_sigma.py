#!/usr/bin/env python3
"""Postfix, set up as the guide says, answers 550 for every mailbox of a domain with a final sigma (relay-2, SMT-1, SMT-9). Needs root and Postfix.

Trigger: the mailbox's domain has U+03C2, which IDNA2008 keeps apart from U+03C3. Postfix
case-folds the socketmap key, which turns that letter into U+03C3. In the control, the address has U+03C5 instead.
Expected: Postfix accepts the recipient, as the front-end's own RCPT does.
"""

import sys

sys.dont_write_bytecode = True
from assumptions_servers import POSTFIX_PORT_OFFSET, Postfix, SmtpSink, create_mail_cluster
from client_postfix_refuses_address_with_sharp_s import send_email
from local_cluster import run_reproduction


def reproduce_bug(options) -> str | None:
    name = "\u03bd\u03af\u03ba\u03bf" + ("\u03c5" if options.control else "\u03c2")
    address = f"info@{name}.example"
    settings = f"virtual_mailbox_domains = {address.partition('@')[2]}"
    with SmtpSink(options.base_port), create_mail_cluster(options.base_port, POSTFIX_PORT_OFFSET) as cluster, \
            Postfix(cluster, options.base_port, settings) as postfix:
        cluster.create_mailboxes([address])
        if refusal := send_email(cluster.ports["frontend1"]["smtp"], address, "direct"):
            raise RuntimeError(f"the front-end refuses {address}: {refusal}")
        if refusal := send_email(postfix.port, address, "relayed"):
            return f"the front-end accepts {address}, but Postfix answers {refusal[0]} {refusal[1].decode(errors='replace')}"
    return None


if __name__ == "__main__":
    run_reproduction(__doc__, reproduce_bug)
