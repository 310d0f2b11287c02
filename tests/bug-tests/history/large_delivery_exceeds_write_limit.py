#!/usr/bin/env python3
"""During an undo, an SMTP transaction is not answered within 2 s.

Trigger: an undo is open, and 45 MB go to 100 recipients on 8 shards. The control sends 4 KB.
Expected: a reply within 2 s of the end of the data (P6). Got: several seconds, since only each step has that limit.
"""

import sys
import time

sys.dont_write_bytecode = True
from local_cluster import LocalCluster, build_email, run_reproduction

ADDRESS = "user@example.com"
MAX_REPLY_SECONDS = 2.25


def reproduce_bug(options) -> str | None:
    with LocalCluster(options.base_port, shard_count=8) as cluster:
        addresses = [f"{index}.{ADDRESS}" for index in range(100)]
        cluster.create_mailboxes(addresses)
        cluster.call_api("POST", "/undo/rewind", {"to": f"filter:{cluster.set_filter('keep;')}"})
        content = build_email("large", size_bytes=4000 if options.control else 45_000_000)
        smtp = cluster.open_smtp()
        for command in ("MAIL FROM:<sender@example.org>", *(f"RCPT TO:<{address}>" for address in addresses), "DATA"):
            smtp.socket.sendall(command.encode() + b"\r\n")
            if (reply := smtp.read_reply())[0] not in "23":
                raise RuntimeError(f"{command}: {reply}")
        smtp.socket.sendall(content.replace(b"\r\n.", b"\r\n..") + b".\r\n")
        start_time = time.monotonic()
        reply = smtp.read_reply()
        seconds = time.monotonic() - start_time
        return f"the reply {reply!r} took {seconds:.1f} s" if seconds > MAX_REPLY_SECONDS else None


if __name__ == "__main__":
    run_reproduction(__doc__, reproduce_bug)
