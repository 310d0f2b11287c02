#!/usr/bin/env python3
"""Concurrent identical emails without Received and Message-ID fill a slow mailbox's queue of filter runs (followup-2; USR-1, SMT-2).

Trigger:  the user's script takes a few seconds. A program sends the same alert on 3 connections at once. One ordinary email follows.
Expected: each transaction gets 250, because the front-end waits up to a minute for the first four runs of a mailbox.
Got:      the separate copy has no fingerprint, so each of the front-end's polls starts another run. The alert and the ordinary email get 451.
Control:  the alerts have different subjects.
"""

import sys

sys.dont_write_bytecode = True
from followup_support import ADDRESS, deliver_concurrently, install_slow_script, time_delivery
from local_cluster import build_email, run_reproduction
from meter_support import LoggedCluster
from stress_support import read_processor_seconds, wait_for_idle_nodes

ROUND_COUNT = 4


def reproduce_bug(options) -> str | None:
    with LoggedCluster(options.base_port, shard_count=1) as cluster:
        cluster.create_mailboxes([ADDRESS])
        install_slow_script(cluster)
        print("one email:", time_delivery(cluster, build_email("first")), flush=True)
        for round_index in range(ROUND_COUNT):
            start_seconds = read_processor_seconds(cluster)
            subjects = [f"alert{round_index}-{index if options.control else 0}" for index in range(3)]
            results = deliver_concurrently(cluster, [build_email(subject, identity="none") for subject in subjects])
            results.append(time_delivery(cluster, build_email(f"ordinary{round_index}")))
            print(results, flush=True)
            if any(result[0] != "ok" for result in results):
                wait_for_idle_nodes(cluster, 60)
                return f"the outcomes were {[result[0] for result in results]}, and the node used " \
                       f"{read_processor_seconds(cluster) - start_seconds:.0f} s of processor time"
        return None


if __name__ == "__main__":
    run_reproduction(__doc__, reproduce_bug)
