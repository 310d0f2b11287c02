#!/usr/bin/env python3
"""Mail keeps a wrong arrival time if no majority of the storage nodes has the right one (W4, W10).

Trigger:  a cluster of two storage nodes stops, and starts with clocks that are a day ahead (needs libfaketime): with
          --scenario disputed (default) one clock, with --scenario majority both. Mail arrives. All restart with the right
          time. With --control, no clock is wrong.
Expected: each INTERNALDATE is within a minute of the delivery, or the delivery is deferred. With --scenario majority, each is
          a day ahead and no email is lost, which is a documented limit (docs/reference/reliability.md, "Wrong clocks").
"""

import glob
import imaplib
import sys
import time

sys.dont_write_bytecode = True
from cluster_harness import Cluster, SetupError, poll_until, run_main

ADDRESSES = [f"user{index}@example.org" for index in range(8)]


def create_wrong_clock_environment():
    libraries = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")
    if not libraries:
        raise SetupError("libfaketime is not installed")
    return {"LD_PRELOAD": libraries[0], "FAKETIME": "+1d", "FAKETIME_DONT_FAKE_MONOTONIC": "1",
            "FAKETIME_FORCE_MONOTONIC_FIX": "0"}


def restart_nodes(cluster, wrong_numbers):
    cluster.kill_nodes(1, 2)
    for number in (1, 2):
        cluster.start_node(number, environment=create_wrong_clock_environment() if number in wrong_numbers else None)


def read_arrival_time(cluster, address):
    cluster.read_inbox(address)
    with cluster.open_session(address) as session:
        session.select("INBOX", readonly=True)
        return time.mktime(imaplib.Internaldate2tuple(session.fetch("1", "(INTERNALDATE)")[1][0]))


def run_scenario(arguments):
    is_majority_wrong = arguments.scenario == "majority" and not arguments.control
    with Cluster(arguments.base_port, initial_node_count=2, shard_count=4) as cluster:
        cluster.start_cluster()
        cluster.create_mailboxes(ADDRESSES)
        restart_nodes(cluster, () if arguments.control else (1,) if arguments.scenario == "disputed" else (1, 2))
        if not poll_until(lambda: cluster.get_status().get("serving"), 60):
            return "clocks that agree do not serve" if is_majority_wrong else None
        addresses = [address for address in ADDRESSES if cluster.try_deliver(address, "stamped") == 250]
        if is_majority_wrong and not addresses:
            return "clocks that agree defer every delivery"
        delivery_time = time.time() + (86_400 if is_majority_wrong else 0)
        restart_nodes(cluster, ())
        wrong = [address for address in addresses if abs(read_arrival_time(cluster, address) - delivery_time) > 60]
        return f"{len(wrong)} of {len(addresses)} emails have a wrong INTERNALDATE" if wrong else None


if __name__ == "__main__":
    run_main(run_scenario, __doc__, 22600,
             lambda parser: parser.add_argument("--scenario", choices=("disputed", "majority"), default="disputed"))
