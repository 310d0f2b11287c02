#!/usr/bin/env python3
"""During an undo, a slow shard answers a large delivery or APPEND after more than 2 s (upload-time). Needs strace.

Trigger: an undo is open, and each command takes 0.9 s, because its two log syncs are delayed on every storage node. An email
of 300 KB needs three consecutive commands: two chunks, which both start within the upload's 1.4 s, and the command that stores it.
A long election timeout prevents leader changes. The control sends 4 KB to the same slow shard, which needs one command.
Expected: a reply within 2 s of the end of the data (P6). Got: 250 and OK after about 2.7 s, because the upload's deadline
only prevents further chunks from starting.
"""

import argparse
import contextlib
import os
import subprocess
import sys
import time
from collections.abc import Iterator

sys.dont_write_bytecode = True
from local_cluster import LocalCluster, build_email, run_reproduction

ADDRESS = "user@example.com"
SYNC_DELAY_MS = 450
MAX_REPLY_SECONDS = 2.25
ATTEMPT_COUNT = 3


@contextlib.contextmanager
def delay_syncs(process_id: int, delay_ms: int = SYNC_DELAY_MS) -> Iterator[None]:
    command = ["strace", "-f", "-o", os.devnull, "-p", str(process_id), "-e", "trace=fsync,fdatasync",
               "-e", f"inject=fsync,fdatasync:delay_enter={delay_ms}ms"]
    with subprocess.Popen(command, stderr=subprocess.PIPE) as tracer:
        try:
            if b"attached" not in (line := tracer.stderr.readline()):
                raise RuntimeError(f"strace did not attach to process {process_id}: {line!r}")
            yield
        finally:
            tracer.terminate()
            tracer.communicate()


def measure_delivery(cluster: LocalCluster, content: bytes) -> tuple[str, float]:
    """Returns the reply, and its delay in seconds after the end of the data."""
    with contextlib.closing(cluster.open_smtp()) as smtp:
        for command in ("MAIL FROM:<sender@example.org>", f"RCPT TO:<{ADDRESS}>"):
            smtp.socket.sendall(command.encode() + b"\r\n")
            if not (reply := smtp.read_reply()).startswith("250"):
                raise RuntimeError(f"{command}: {reply}")
        smtp.socket.sendall(b"BDAT %d LAST\r\n%s" % (len(content), content))
        start_time = time.monotonic()
        return smtp.read_reply(), time.monotonic() - start_time


def measure_append(cluster: LocalCluster, content: bytes) -> tuple[str, float]:
    """Returns the reply, and the command's duration in seconds."""
    with contextlib.closing(cluster.open_imap(ADDRESS)) as imap:
        start_time = time.monotonic()
        return imap.execute("APPEND INBOX", content).text, time.monotonic() - start_time


def reproduce_bug(options: argparse.Namespace) -> str | None:
    size_bytes = 4000 if options.control else 300_000

    def measure_writes(subject: str) -> list[tuple[str, float]]:
        # A delivery without a Received field would need one more command.
        content = build_email(subject, identity="received", size_bytes=size_bytes)
        return [measure_delivery(cluster, content), measure_append(cluster, content)]

    with LocalCluster(options.base_port, ("--set", "cluster.election_timeout=5s"), shard_count=1) as cluster:
        cluster.create_mailboxes([ADDRESS])
        undo = cluster.call_api("POST", "/undo/rewind", {"to": f"filter:{cluster.set_filter('keep;')}"})
        cluster.wait_for_undo(undo["id"])
        measure_writes("warm-up")
        with contextlib.ExitStack() as tracers:
            for name in cluster.storage_nodes:
                tracers.enter_context(delay_syncs(cluster.processes[name].pid))
            results = [result for index in range(ATTEMPT_COUNT) for result in measure_writes(f"attempt-{index}")]
    for reply, seconds in results:
        print(f"{seconds:.2f} s: {reply}")
    late_seconds = [seconds for _, seconds in results if seconds > MAX_REPLY_SECONDS]
    if late_seconds:
        return f"{len(late_seconds)} of {len(results)} writes took over {MAX_REPLY_SECONDS} s, the slowest {max(late_seconds):.1f} s"
    return None


if __name__ == "__main__":
    run_reproduction(__doc__, reproduce_bug)
