#!/usr/bin/env python3
"""An email within the size limit cannot be filtered with the documented heap, and aborts an undo (LIM-4).

Trigger: the nodes have 1 GiB of heap, and `mail.max_email_size` is 50 MiB. A sender's email of just under 50 MiB has 52
MIME parts with 1 MB of header fields each. The operator later runs an undo whose filter has one `body` test.
Expected (docs/reference/resource-limits.md): "A body test needs up to 6 times the email's size", so a heap of 20 times the limit
suffices, and the undo commits.
Got: the filter reserves 5 bytes per header byte, which it never uses, and exceeds 30% of the heap. `undo run` fails for
every mailbox. Under the new filter, such an email is deferred at every attempt.
Control: the same lines are in the bodies of the parts.
"""

import argparse
import sys

sys.dont_write_bytecode = True
from harness import Cluster, SetupError, run_check

ADDRESS = "user@example.com"
FAULTY_FILTER = 'require "fileinto";\nfileinto "Junk";\n'
REPAIRED_FILTER = 'require ["body", "fileinto"];\nif body :text :contains "wire transfer" { fileinto "Junk"; }\n'


def check(arguments: argparse.Namespace) -> tuple[bool, str]:
    lines = (b"X-A: " + b"v" * 70 + b"\r\n") * 13_090
    part = b"--b\r\n" + (b"\r\n" + lines if arguments.control else lines + b"\r\n") + b"text\r\n"
    content = b"Content-Type: multipart/mixed; boundary=b\r\n\r\n" + part * 52 + b"--b--\r\n"
    with Cluster(arguments.base_port, shard_count=1) as cluster:
        cluster.create_mailboxes([ADDRESS])
        version = cluster.set_filter(FAULTY_FILTER)
        reply = cluster.send_email([ADDRESS], content)
        if not reply.startswith("250"):
            raise SetupError(f"the delivery got {reply!r}")
        repair_path = cluster.write_file("repair.sieve", REPAIRED_FILTER)
        exit_status, stdout, stderr = cluster.run_cli("undo", "run", "--to", f"filter:{version}", "--filter", repair_path, "--yes")
        output = " ".join((stdout + stderr).split())[-300:]
        return exit_status != 0, f"undo run exited with status {exit_status}: {output}"


run_check(check, 28600)
