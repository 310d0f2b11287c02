#!/usr/bin/env python3
"""A placeholder for a damaged attachment also erases the email's intact text, and the reverse (P1, design/storage).

Trigger:  an email has 7 KB of text and an attachment of 100 KB, which the store keeps as two values with their own checksums. One byte
          of the attachment is damaged on each replica. In the scenario `text`, one byte of the text is.
Expected: the value that is intact on every replica stays readable. An attachment's first and last line belong to the text's value.
Got:      the placeholder replaces both values, and the kept data has only the damaged one.
Control:  one replica has no damage.
"""

import base64
import hashlib
import sys

sys.dont_write_bytecode = True
from damage_support import (ADDRESS, FILLER_ADDRESS, PLACEHOLDER, SMALL_LOG_OPTION, build_text, damage_segments, fetch_email,
                            log_status, trigger_checkpoint)
from local_cluster import run_reproduction
from record_support import LoggedCluster, deliver_email


def reproduce(options) -> str | None:
    text, attachment = build_text("letter", 8), hashlib.shake_128(b"attachment").digest(100_000)
    encoded = base64.encodebytes(attachment).replace(b"\n", b"\r\n")
    content = (b"From: sender@checker.example\r\nSubject: contract\r\nMessage-ID: <contract@checker.example>\r\nMIME-Version: 1.0\r\n"
               b"Content-Type: multipart/mixed; boundary=b\r\n\r\n--b\r\nContent-Type: text/plain\r\n\r\n" + text
               + b"--b\r\nContent-Type: application/pdf\r\nContent-Transfer-Encoding: base64\r\n\r\n" + encoded + b"--b--\r\n")
    markers = {"attachment": attachment[50_000:50_032], "text": text[3000:3060]}
    intact_name, intact_part = ("text", text) if options.scenario == "attachment" else ("attachment", encoded[78:-78])
    with LoggedCluster(options.base_port, (SMALL_LOG_OPTION,), shard_count=1, heap="384m") as cluster:
        cluster.create_mailboxes([ADDRESS, FILLER_ADDRESS])
        deliver_email(cluster, [ADDRESS], content)
        for _ in range(4):
            trigger_checkpoint(cluster, cluster.storage_nodes)
        for name in cluster.storage_nodes[1:] if options.control else cluster.storage_nodes:
            damage_segments(cluster, name, markers[options.scenario])
        email = fetch_email(cluster)
        log_status(cluster, "storage1")
        return None if intact_part in email else (
            f"the {intact_name} was intact on all replicas, but is not in the email ({email.count(PLACEHOLDER)} placeholder lines)")


run_reproduction(__doc__, reproduce, ("attachment", "text"))
