#!/usr/bin/env python3
"""Before the rise, an upgraded node activates a filter that release 0.2.0 never finishes compiling (UPG-1, UPG-2).

Trigger:  the storage nodes of a 0.2.0 cluster are upgraded, and the front-end is not, so the level stays 2. `filter set`
          activates `header :regex "Subject" "[\\\\x{0400}-\\\\x{FFFF}]"`. The storage nodes then go back to 0.2.0, one at a
          time. With --control, the range ends at 04FF.
Expected: the script is refused until the rise, or mail keeps flowing.
Got:      the script is activated, and after going back no mailbox accepts mail, while the status is healthy.
"""

import subprocess
import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
from cluster_harness import Cluster, log_progress, poll_until, run_main

ADDRESSES = [f"user{index}@example.org" for index in range(6)]
FILTER = 'require ["fileinto", "regex"];\nif header :regex "Subject" "[\\\\x{0400}-\\\\x{%s}]" { fileinto "Junk"; }\n'


def run_scenario(arguments):
    old_launcher = arguments.previous_launcher or Path(
        subprocess.check_output([".ci/build-previous-release", "0.2.0"], text=True).strip())
    with Cluster(arguments.base_port, shard_count=3) as cluster:
        def restart_node(number, **options):
            cluster.stop_node(number)
            cluster.start_node(number, **options)
            if not poll_until(lambda: cluster.get_readiness(number) == 200 and cluster.is_healthy(), 90):
                log_progress(f"storage{number} is not ready after its restart: {cluster.describe_status()}")

        cluster.start_cluster(old_launcher)
        cluster.create_mailboxes(ADDRESSES)
        for number in (1, 2, 3):
            restart_node(number)
        script = cluster.directory / "filter.sieve"
        script.write_text(FILTER % ("04FF" if arguments.control else "FFFF"))
        exit_status, output = cluster.run_command("filter", "set", script, check=False, number=2)
        log_progress(f"`filter set` at level {cluster.get_status()['feature_level']} exited with {exit_status}: {output}")
        for address in ADDRESSES:
            cluster.deliver_email(address, "upgraded")
        for number in (1, 2, 3):
            restart_node(number, launcher=old_launcher)
        pending = set(ADDRESSES)
        deadline = time.monotonic() + 45
        while pending and time.monotonic() < deadline:
            replies = {address: cluster.try_deliver(address, "last") for address in sorted(pending)}
            pending = {address for address, reply in replies.items() if reply != 250}
        log_progress(f"last SMTP replies: {replies}; {cluster.describe_status()}")
        return f"{len(pending)} of {len(ADDRESSES)} mailboxes accepted no mail for 45 s" if pending else None


def add_arguments(parser):
    parser.add_argument("--previous-launcher", type=Path, help="bin/mailrewind of release 0.2.0; by default it is built")


if __name__ == "__main__":
    run_main(run_scenario, __doc__, 22900, add_arguments)
