#!/usr/bin/env python3
"""A sender that stuffs dots only after CRLF loses one of two dots that follow a bare LF.

A sender that stuffs after every LF sends the same bytes for a line with one dot, and needs that dot removed.
The control's line has one dot, which is kept.
Expected (docs/reference/reliability.md, "Two dots after a bare line feed"): one dot, and no other change.
In the scenario `later-evidence`, a single dot follows a later bare LF, so both dots must stay.
"""

import sys

sys.dont_write_bytecode = True
from mail_cluster import Cluster, SmtpClient, build_email, require_equal, run_script

MAILBOX = "ann@example.com"


def find_violation(options):
    body = "first\n.second\r\n" if options.control else "first\n..second\r\n"
    expected = b"first\n.second\r\n"
    if options.scenario == "later-evidence":
        body += "third\n.fourth\r\n"
        expected = body.encode()
    with Cluster(options.base_port, shard_count=1) as cluster:
        cluster.create_mailboxes(MAILBOX)
        with SmtpClient(cluster.frontend["lmtp_port"]) as client:
            for command in ("MAIL FROM:<sender@example.org>", f"RCPT TO:<{MAILBOX}>", "DATA"):
                client.send_command(command)
            client.connection.sendall(build_email("report", body=body) + b".\r\n")
            require_equal(client.read_reply()[:3], "250", "reply to the content")
        ((_, _, stored),) = cluster.fetch_messages(MAILBOX)
        return None if stored.endswith(expected) else f"the stored email ends with {stored[-20:]!r}"


if __name__ == "__main__":
    run_script(find_violation, lambda parser: parser.add_argument("--scenario", choices=("ambiguous", "later-evidence"), default="ambiguous"))
