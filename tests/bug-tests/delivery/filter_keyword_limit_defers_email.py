#!/usr/bin/env python3
"""An email that gets 257 keywords from the filter is never delivered, and makes an undo with that filter fail.

Trigger: the filter adds one fixed keyword, and the words of a header field through a variable. A sender puts 256 words
into that field. One such email is delivered before the filter is active, and one after. The control has 255 words.
Expected (FIL-1, RFC 5228 2.10.6; RUL-9): the email is stored, at worst in INBOX without flags, and the undo commits.
Got: 451 at every attempt, and `undo run` fails for the mailbox.
"""

import sys

sys.dont_write_bytecode = True
from mail_cluster import Cluster, SmtpClient, build_email, run_script

FILTER = """require ["imap4flags", "variables"];
addflag "$Filtered";
if header :matches "Keywords" "*" { addflag "${1}"; }
"""
MAILBOX = "ann@example.com"


def find_violation(options):
    field = "Keywords: " + "\r\n ".join(f"k{index}" for index in range(255 if options.control else 256))
    violations = []
    with Cluster(options.base_port) as cluster:
        cluster.create_mailboxes(MAILBOX)
        rewind_point = cluster.create_snapshot("start")
        cluster.deliver_email(MAILBOX, build_email("first", field))
        script_file = cluster.write_file("repair.sieve", FILTER)
        exit_status, output = cluster.try_command("undo", "run", "--to", rewind_point, "--filter", script_file, "--yes")
        if exit_status != 0:
            violations.append(f"`undo run` ended with status {exit_status}: {output.strip()[-300:]}")
        cluster.set_filter(FILTER)
        with SmtpClient(cluster.frontend["lmtp_port"]) as client:
            replies = [client.send_email("sender@example.org", [MAILBOX], build_email("second", field))[0] for _ in range(3)]
        if not replies[-1].startswith("250"):
            violations.append(f"replies to three attempts: expected 250, got {replies}")
    return "; ".join(violations) or None


if __name__ == "__main__":
    run_script(find_violation)
