#!/usr/bin/env python3
"""On a link with limited bandwidth, a commit's cutover commands delay other users' writes beyond the 2 s limit (pace-2).

Trigger: each storage node sends at most 12 Mbit/s to its peers. An undo cancels a MOVE of 2,048 messages in each of 48
mailboxes, while mail arrives for other mailboxes. The control does not limit the links.
Expected: each delivery gets 250 or 451 within 2 s (P6).
Got: the window of cutover commands grows with the delay that it causes, and deliveries end with a closed connection.
Needs root, nftables and tc.
"""

import contextlib
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from leader_support import count_elections
from local_cluster import LocalCluster, build_email, run_reproduction
from quorum_support import enter_network_namespace, get_shard

RATE_MBIT = 12
SHARD_COUNT = 1
ADDRESSES = [f"user{index}@example.org" for index in range(48)]
CANCELLED_ADDRESS = "127.0.0.2"
DOUBLING_COUNT = 9
MAX_DURATION_SECONDS = 2.25


def limit_links(cluster: LocalCluster) -> None:
    """Gives the requests of each storage node to its peers one queue of about 20 ms."""
    commands, rules = ["qdisc add dev lo root handle 1: htb"], ""
    ports = ", ".join(str(cluster.ports[name]["rpc"]) for name in cluster.storage_nodes)
    for index, name in enumerate(cluster.storage_nodes, 1):
        commands += [f"class add dev lo parent 1: classid 1:{index} htb rate {RATE_MBIT}mbit burst 64k cburst 64k quantum 60000",
                     f"qdisc add dev lo parent 1:{index} bfifo limit {RATE_MBIT * 2500 + 131072}"]
        rules += f"meta skgid {cluster.get_group_id(name)} tcp dport {{ {ports} }} meta priority set 1:{index}\n"
    subprocess.run(["tc", "-batch", "-"], input="\n".join(commands) + "\n", text=True, check=True)
    subprocess.run(["nft", "-f", "-"], input=f"table inet pace {{\nchain output {{\ntype filter hook output priority 0\n{rules}}}\n}}\n",
                   text=True, check=True)


def repeat_until_done(cluster: LocalCluster, address: str, select_command, source_address: str | None = None) -> None:
    """Executes `select_command(message count of Sent)` until it returns None."""
    deadline = time.monotonic() + 300
    while time.monotonic() < deadline:
        with contextlib.suppress(OSError, RuntimeError), contextlib.closing(cluster.open_imap(address, source_address=source_address)) as session:
            while True:
                count = next(int(line.split()[1]) for line in session.require_ok("SELECT Sent").lines if line.endswith(b"EXISTS\r\n"))
                if (command := select_command(count)) is None:
                    return
                session.require_ok(*command)
        time.sleep(0.5)
    raise TimeoutError(f"the set-up of {address} did not end")


def select_fill_command(count: int) -> tuple | None:
    if count < 4:
        return "APPEND Sent", build_email(f"bulk{count}")
    return ("COPY 1:* Sent",) if count < 4 << DOUBLING_COUNT else None


def measure_deliveries(cluster: LocalCluster, address: str, stopped: threading.Event, results: list) -> None:
    while not stopped.wait(0.1):
        with contextlib.suppress(OSError), contextlib.closing(cluster.open_smtp()) as connection:
            start_seconds = time.monotonic()
            outcome, _ = connection.send_email([address], build_email(f"probe{time.time_ns()}"))[0]
            results.append((time.monotonic() - start_seconds, outcome))


def describe_results(results: list) -> str:
    durations, outcomes = sorted(duration for duration, _ in results), [outcome for _, outcome in results]
    return (f"{len(results)} deliveries, median {durations[len(durations) // 2]:.2f} s, maximum {durations[-1]:.2f} s, "
            f"{outcomes.count('refused')} refused, {outcomes.count('unknown')} without a reply")


def reproduce(options) -> str | None:
    enter_network_namespace()
    with LocalCluster(options.base_port, shard_count=SHARD_COUNT, heap="1g", uses_group_ids=True) as cluster, ThreadPoolExecutor(8) as pool:
        candidates = [f"probe{index}@example.org" for index in range(30)]
        cluster.create_mailboxes(ADDRESSES + candidates)
        probe_addresses = {get_shard(cluster, address): address for address in candidates}.values()
        list(pool.map(lambda address: repeat_until_done(cluster, address, select_fill_command), ADDRESSES))
        cluster.call_api("POST", "/snapshots", {"name": "before"})
        list(pool.map(lambda address: repeat_until_done(
            cluster, address, lambda count: ("MOVE 1:* Archive",) if count else None, CANCELLED_ADDRESS), ADDRESSES))
        status = cluster.run_undo(to="snapshot:before", cancel_clients=[CANCELLED_ADDRESS], commit=False)
        if not options.control:
            limit_links(cluster)
        stopped, results = threading.Event(), []
        for address in probe_addresses:
            pool.submit(measure_deliveries, cluster, address, stopped, results)
        try:
            time.sleep(5)
            print(f"Before the commit: {describe_results(results)}")
            results.clear()
            election_count, start_seconds = count_elections(cluster), time.monotonic()
            cluster.call_api("POST", "/undo/commit", {"repair_revision": status["repair_revision"]})
            status = cluster.wait_for_undo(status["id"])
        finally:
            stopped.set()
        print(f"The undo is {status['state']} after {time.monotonic() - start_seconds:.1f} s and {count_elections(cluster) - election_count} elections")
        pool.shutdown()
        print(f"During the commit: {describe_results(results)}")
        if any(outcome == "unknown" or duration > MAX_DURATION_SECONDS for duration, outcome in results):
            return f"during the commit: {describe_results(results)}"
    return None


if __name__ == "__main__":
    run_reproduction(__doc__, reproduce)
