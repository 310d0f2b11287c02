#!/usr/bin/env python3
"""A relay's connection limit stops a node's outbox for 10 s after every 9 emails per connection (relay-1; USR-3).

Trigger:  plain use. The relay is Exim with its default `smtp_accept_max` of 20, and three storage nodes open up to 16 connections
          each. With `--scenario per-host`, one node sends to an Exim with `smtp_accept_max_per_host = 10`.
          16 mailboxes forward a burst of 1,600 emails.
Expected: the open connections keep sending, as in release 0.4.0, so the relay is never idle while mail is queued.
Got:      a refused connection blocks all new ones for 10 s, and each open one closes after 9 emails.
Control:  Exim allows 200 connections.

It needs root, and Exim in /opt/exim.
"""

import contextlib
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.dont_write_bytecode = True
from assumptions_servers import is_listening, put_script
from local_cluster import LocalCluster, build_email, run_reproduction, wait_until
from outbox_support import RELAY_PORT_OFFSET

EXIM = "/opt/exim/usr/sbin/exim4"
ADDRESSES = [f"user{index}@example.com" for index in range(16)]
EMAIL_COUNT = 1600
MAX_IDLE_SECONDS = 5
OBSERVATION_SECONDS = 45


@contextlib.contextmanager
def start_exim(port: int, setting: str) -> Iterator[Callable[[str], int]]:
    """Yields a function that counts a text in the log. Exim only queues the mail."""
    with tempfile.TemporaryDirectory(prefix="exim-") as name:
        directory = Path(name)
        directory.chmod(0o777)
        (directory / "exim.conf").write_text(
            f"primary_hostname = relay.example.org\nexim_path = {EXIM}\nspool_directory = {directory}/spool\n"
            f"log_file_path = {directory}/%slog\nkeep_environment =\ntls_advertise_hosts =\nlocal_interfaces = 127.0.0.1\n"
            f"daemon_smtp_ports = {port}\nacl_smtp_rcpt = accept\nqueue_only\n{setting}\n")
        process = subprocess.Popen([EXIM, "-C", str(directory / "exim.conf"), "-bdf"], stdout=subprocess.DEVNULL)
        try:
            wait_until(lambda: is_listening(port), 20, "Exim to listen")
            yield lambda text: (directory / "mainlog").read_text().count(text)
        finally:
            process.terminate()
            process.wait(20)


def deliver_burst(cluster: LocalCluster, address: str) -> None:
    with contextlib.closing(cluster.open_smtp()) as connection:
        for index in range(EMAIL_COUNT // len(ADDRESSES)):
            [(outcome, reply)] = connection.send_email([address], build_email(f"email{index}"))
            if outcome != "ok":
                raise RuntimeError(f"delivery to {address}: {reply}")


def reproduce_bug(options) -> str | None:
    relay_port = options.base_port + RELAY_PORT_OFFSET
    is_per_host = options.scenario == "per-host"
    setting = "smtp_accept_max = 200" if options.control else "smtp_accept_max_per_host = 10" if is_per_host else ""
    with start_exim(relay_port, setting) as count_text, LocalCluster(
            options.base_port, (f"--set=relay.address=127.0.0.1:{relay_port}",), storage_node_count=1 if is_per_host else 3,
            shard_count=3) as cluster:
        cluster.create_mailboxes(ADDRESSES)
        for address in ADDRESSES:
            put_script(cluster, address, 'redirect "home@other.example";')
        with ThreadPoolExecutor(len(ADDRESSES)) as executor:
            list(executor.map(lambda address: deliver_burst(cluster, address), ADDRESSES))
        start_time = progress_time = time.monotonic()
        accepted_count = idle_seconds = 0
        while accepted_count < EMAIL_COUNT and time.monotonic() - start_time < OBSERVATION_SECONDS:
            time.sleep(0.2)
            if (count := count_text(" <= ")) > accepted_count:
                accepted_count, progress_time = count, time.monotonic()
            idle_seconds = max(idle_seconds, time.monotonic() - progress_time)
        result = (f"{time.monotonic() - start_time:.0f} s after the last 250, Exim has {accepted_count} of {EMAIL_COUNT} forwards; it refused "
                  f"{count_text('too many connections')} connections, and got no mail for up to {idle_seconds:.1f} s")
        print(result)
        return result if idle_seconds > MAX_IDLE_SECONDS else None


if __name__ == "__main__":
    run_reproduction(__doc__, reproduce_bug, ("default-limit", "per-host"))
