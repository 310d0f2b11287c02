#!/usr/bin/env python3
"""On an overloaded machine, an undo takes more than the 2 minutes that the fault tests allow for a phase.

Trigger: the storage nodes share one processor with --busy-processes other processes, while an undo changes 65,536 messages.
Expected: it commits within 2 minutes. Got: it is still running, since each change of leader restarts that mailbox.
Control: no other process.
"""

import contextlib
import os
import subprocess
import sys
import time
from argparse import ArgumentParser, Namespace
from pathlib import Path

sys.dont_write_bytecode = True
from harness import Cluster, run_check

ADDRESS = "user@example.com"
MAX_SECONDS = 120


def pin_storage_nodes(cluster: Cluster, processor: int) -> None:
    for name, node in cluster.nodes.items():
        for thread in Path(f"/proc/{node['pid']}/task").iterdir() if name.startswith("storage") else ():
            with contextlib.suppress(ProcessLookupError):
                os.sched_setaffinity(int(thread.name), {processor})


def check(arguments: Namespace) -> tuple[bool, str]:
    with Cluster(arguments.base_port, shard_count=1, processor_count=1) as cluster, contextlib.ExitStack() as cleanup:
        cluster.create_mailboxes([ADDRESS])
        cluster.run_json("snapshot", "create", "start")
        cluster.set_filter('require "imap4flags"; addflag "$Wrong";')
        cluster.send_email([ADDRESS], b"Subject: a\r\n\r\nbody\r\n")
        session = cluster.open_imap(ADDRESS)
        session.require_ok("SELECT INBOX")
        for _ in range(16):
            session.require_ok("COPY 1:* INBOX")
        processor = max(os.sched_getaffinity(0))
        pin_storage_nodes(cluster, processor)
        for _ in range(0 if arguments.control else arguments.busy_processes):
            process = cleanup.enter_context(subprocess.Popen([sys.executable, "-c", "while True: pass"], start_new_session=True))
            cleanup.callback(process.kill)
            os.sched_setaffinity(process.pid, {processor})
        start_time = time.monotonic()
        with contextlib.suppress(subprocess.TimeoutExpired):
            cluster.run_cli("undo", "run", "--to", "snapshot:start", "--filter", cluster.write_file("repair.sieve", "keep;"),
                            "--override-later-filters", "--yes", timeout=MAX_SECONDS)
        seconds = time.monotonic() - start_time
        cleanup.close()
        state = cluster.run_json("undo", "status")["state"]
        return seconds > MAX_SECONDS or state != "committed", f"the undo is {state} after {seconds:.0f} s"


def add_arguments(parser: ArgumentParser) -> None:
    parser.add_argument("--busy-processes", type=int, default=8)


run_check(check, 28300, add_arguments)
