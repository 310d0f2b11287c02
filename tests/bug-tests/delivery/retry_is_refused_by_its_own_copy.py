#!/usr/bin/env python3
"""A sender that missed the 250 gets 452 from the mailbox that its first attempt filled, until it bounces the stored email.

Trigger: the email takes over half of the quota. The control has no quota.
  late (quota-1): before the repeat, the cluster restarts with clocks that are 3 days ahead (needs libfaketime).
  exceeded (quota-1): before the repeat, the quota is lowered below the mailbox's size.
Expected (docs/reference/protocols.md, "Repeated deliveries"): 250 for the repeat, and 452 for another email.
"""

import glob
import os
import smtplib
import sys

sys.dont_write_bytecode = True
from mail_cluster import HOST, Cluster, SetupError, build_email, require_equal, run_script

MAILBOX = "ann@example.com"


def send_email(client, subject):
    content = build_email(subject, body=("x" * 98 + "\r\n") * 600)
    with client:
        client.ehlo("client.example.org")
        client.mail("sender@example.org", [f"SIZE={len(content)}"])
        code, _ = client.rcpt(MAILBOX)
        return client.data(content)[0] if code == 250 else code


def advance_clocks(cluster):
    libraries = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")
    if not libraries:
        raise SetupError("libfaketime is not installed")
    cluster.run_command("cluster", "down")
    os.environ.update(LD_PRELOAD=libraries[0], FAKETIME="+3d", FAKETIME_DONT_FAKE_MONOTONIC="1", FAKETIME_FORCE_MONOTONIC_FIX="0")
    cluster.nodes = cluster.run_command("cluster", "up", timeout_seconds=400)["nodes"]
    with cluster.open_imap_session(MAILBOX) as session:
        # Only a log entry advances the shard's time.
        require_equal(session.append("INBOX", None, None, build_email("appended"))[0], "OK", "reply to APPEND")


def find_violation(options):
    with Cluster(options.base_port) as cluster:
        cluster.create_mailboxes(MAILBOX)
        if not options.control:
            cluster.run_command("mailbox", "set-quota", MAILBOX, "100KiB")
        smtp_port, lmtp_port = cluster.frontend["smtp_port"], cluster.frontend["lmtp_port"]
        require_equal(send_email(smtplib.SMTP(HOST, smtp_port), "first"), 250, "reply to the first attempt")
        if options.scenario == "late":
            advance_clocks(cluster)
        if options.scenario == "exceeded" and not options.control:
            cluster.run_command("mailbox", "set-quota", MAILBOX, "50KiB")
        codes = [send_email(smtplib.SMTP(HOST, smtp_port), "first"), send_email(smtplib.LMTP(HOST, lmtp_port), "first")]
        if not options.control:
            require_equal(send_email(smtplib.SMTP(HOST, smtp_port), "other"), 452, "reply to another email")
        require_equal(cluster.count_messages(MAILBOX), {"INBOX": 2 if options.scenario == "late" else 1}, "messages")
        return None if codes == [250, 250] else f"the repeats over SMTP and LMTP got {codes}"


if __name__ == "__main__":
    run_script(find_violation,
               lambda parser: parser.add_argument("--scenario", choices=("immediate", "late", "exceeded"), default="immediate"))
