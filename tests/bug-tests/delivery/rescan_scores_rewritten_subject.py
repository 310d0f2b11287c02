#!/usr/bin/env python3
"""A rescan posts the subject that the faulty scanner rewrote, so DKIM fails and good mail stays in Junk.

Needs root, Postfix, rspamd and openssl.
Trigger: rspamd's action is `rewrite subject`, and a wrong score puts a DKIM-signed email into Junk. The operator corrects
the score and runs `undo run --rescan`. The control's action is `add header`.
Expected (docs/design/scan-records.md: "as the milter saw it"; RUL-3): the email scores as a new copy would, and returns to INBOX.
Got: "*** SPAM ***" breaks the signature, R_DKIM_REJECT and DMARC_POLICY_REJECT fire, and it stays in Junk.
"""

import base64
import email.utils
import hashlib
import subprocess
import sys

sys.dont_write_bytecode = True
from mail_cluster import Cluster, require_equal, run_script, wait_until
from mail_relay import Relay

FILTER = """require "fileinto";
if anyof (header :is "X-Spam" "Yes", header :is "X-Rspamd-Action" "rewrite subject") { fileinto "Junk"; }
"""
RSPAMD_SETTINGS = """regexp { NEWSLETTER { re = "Subject=/newsletter/iH"; score = %d; } }
settings { thresholds { ip = "192.0.2.7"; apply { actions { "add header" = %s; "rewrite subject" = %s; } } } }"""
MAILBOX = "ann@example.com"
SIGNED_FIELDS = f"From: Bank <news@example.org>\r\nTo: {MAILBOX}\r\nSubject: Our newsletter\r\n".encode()
BODY = b"Our branch has moved.\r\n"


def run_openssl(*arguments, input_bytes=b""):
    return subprocess.run(["openssl", *arguments], input=input_bytes, capture_output=True, check=True).stdout


def build_signed_email(key_path):
    field = b"DKIM-Signature: v=1; a=rsa-sha256; c=simple/simple; d=example.org; s=key; h=From:To:Subject; bh=%s; b="
    field %= base64.b64encode(hashlib.sha256(BODY).digest())
    signature = run_openssl("dgst", "-sha256", "-sign", key_path, input_bytes=SIGNED_FIELDS + field)
    other_fields = f"Date: {email.utils.formatdate()}\r\nMessage-ID: <1@example.org>\r\n\r\n".encode()
    return field + base64.b64encode(signature) + b"\r\n" + SIGNED_FIELDS + other_fields + BODY


def find_violation(options):
    thresholds = (5, 1000) if options.control else (1000, 5)
    with Cluster(options.base_port, *Relay.get_cluster_options(options.base_port)) as cluster:
        key_path = cluster.work_directory / "dkim.pem"
        run_openssl("genrsa", "-out", key_path, "1024")
        public_key = base64.b64encode(run_openssl("rsa", "-in", key_path, "-pubout", "-outform", "DER")).decode()
        records = {"key._domainkey.example.org": f"v=DKIM1; p={public_key}", "_dmarc.example.org": "v=DMARC1; p=reject"}
        cluster.create_mailboxes(MAILBOX)
        rewind_point = cluster.set_filter(FILTER)
        with Relay(cluster, rspamd_settings=RSPAMD_SETTINGS % (9, *thresholds), txt_records=records) as relay:
            content = build_signed_email(key_path)
            relay.send_email("news@example.org", [MAILBOX], content, "ADDR=192.0.2.7 NAME=mx.example.org", "mx.example.org")
            counts = wait_until(lambda: cluster.count_messages_by_status(MAILBOX), 30, "the delivery")
            require_equal(counts, {"Junk": 1}, "messages before the undo")
            relay.stop_rspamd()
            relay.rspamd_settings = RSPAMD_SETTINGS % (0, *thresholds)
            relay.start_rspamd()
            cluster.run_undo(rewind_point, "--rescan")
            print("\n".join(result[:290] for result in relay.list_scan_results()))
        counts = cluster.count_messages(MAILBOX)
        return None if counts == {"INBOX": 1} else f"messages after the rescan: expected INBOX 1, got {counts}"


if __name__ == "__main__":
    run_script(find_violation)
