"""Measures for how long deliveries to each shard of a `LocalCluster` are interrupted."""

from __future__ import annotations

import contextlib
import threading
import time

from local_cluster import LocalCluster, build_email
from quorum_support import get_shard, get_status, read_log


class DeliveryProbe:
    """A context manager that delivers to one mailbox of each shard every 20 ms."""

    def __init__(self, cluster: LocalCluster) -> None:
        self.cluster = cluster
        candidates = [f"probe{index}@example.org" for index in range(60)]
        cluster.create_mailboxes(candidates)
        self.addresses = {get_shard(cluster, address): address for address in candidates}
        self.times: dict[int, list[float]] = {shard: [] for shard in self.addresses}
        self.subjects: dict[int, list[str]] = {shard: [] for shard in self.addresses}
        self.failures: list[tuple[float, int, str]] = []
        self.stopped = threading.Event()

    def __enter__(self) -> DeliveryProbe:
        for shard in self.addresses:
            threading.Thread(target=self.deliver_mail, args=(shard,), daemon=True).start()
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.stopped.set()

    def deliver_mail(self, shard: int) -> None:
        while not self.stopped.wait(0.02):
            with contextlib.suppress(OSError), contextlib.closing(self.cluster.open_smtp()) as connection:
                while connection.is_open and not self.stopped.wait(0.02):
                    subject = f"probe{time.time_ns()}"
                    outcome, reply = connection.send_email([self.addresses[shard]], build_email(subject))[0]
                    if outcome == "ok":
                        self.times[shard].append(time.monotonic())
                        self.subjects[shard].append(subject)
                    else:
                        self.failures.append((time.monotonic(), shard, reply))

    def find_longest_gap(self, start_seconds: float) -> float:
        """Returns the longest time since `start_seconds` in which some shard has accepted no email."""
        series = [[start_seconds, *(value for value in times if value > start_seconds), time.monotonic()] for times in self.times.values()]
        return max(later - earlier for times in series for earlier, later in zip(times, times[1:]))

    def list_failures(self, start_seconds: float) -> list[str]:
        return [reply for time_seconds, _, reply in self.failures if time_seconds > start_seconds]


def get_leaderships(cluster: LocalCluster) -> dict[str, list[int]]:
    return {node["name"]: node.get("leader_shards") or [] for node in get_status(cluster)["nodes"] if node["name"] in cluster.storage_nodes}


def count_elections(cluster: LocalCluster) -> int:
    return sum(read_log(cluster, name).count("leads group shard-") for name in cluster.storage_nodes)
