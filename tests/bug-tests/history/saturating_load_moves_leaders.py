#!/usr/bin/env python3
"""Under a saturating load, leaders move although no node fails (full-1).

Trigger: deliveries saturate three storage nodes, each on one processor, for 2 minutes. Every 20 s, busy processes take most of another
node's processor, as other tenants did at full size. The control has no busy processes.
Expected: at most one change of leader per shard. Got: more, because each node is judged slow in turn.
"""

import argparse
import contextlib
import itertools
import os
import subprocess
import sys
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.dont_write_bytecode = True
from local_cluster import LocalCluster, run_reproduction

SHARD_COUNT = 9
LOAD_SECONDS = 120
TURN_SECONDS = 20
BUSY_PROCESS_COUNT = 4


@contextlib.contextmanager
def occupy_processor(processor: int, process_count: int) -> Iterator[None]:
    with contextlib.ExitStack() as cleanup:
        for _ in range(process_count):
            process = cleanup.enter_context(subprocess.Popen([sys.executable, "-c", "while True: pass"], start_new_session=True))
            cleanup.callback(process.kill)
            os.sched_setaffinity(process.pid, {processor})
        yield


def read_leaders(cluster: LocalCluster) -> dict[int, str]:
    nodes = cluster.send_request(cluster.storage_nodes[0], "GET", "/api/v1/cluster")[1].get("nodes", [])
    return {shard: node["name"] for node in nodes for shard in node.get("leader_shards", [])}


def reproduce_bug(options: argparse.Namespace) -> str | None:
    with LocalCluster(options.base_port, shard_count=SHARD_COUNT) as cluster, ThreadPoolExecutor(1) as executor:
        processors = sorted(os.sched_getaffinity(0))[-3:]
        for name, processor in zip(cluster.storage_nodes, itertools.cycle(processors)):
            for thread in Path(f"/proc/{cluster.processes[name].pid}/task").iterdir():
                with contextlib.suppress(ProcessLookupError):
                    os.sched_setaffinity(int(thread.name), {processor})
        load = executor.submit(cluster.run_command, "bench", "serve", "lmtp", "--seconds", LOAD_SECONDS)
        leaders, change_count = read_leaders(cluster), 0
        for processor in itertools.islice(itertools.cycle(processors), LOAD_SECONDS // TURN_SECONDS):
            with occupy_processor(processor, 0 if options.control else BUSY_PROCESS_COUNT):
                deadline = time.monotonic() + TURN_SECONDS
                while time.monotonic() < deadline:
                    current_leaders = read_leaders(cluster)
                    change_count += sum(leaders.get(shard, name) != name for shard, name in current_leaders.items())
                    leaders |= current_leaders
                    time.sleep(0.5)
        if load.done() and load.result().returncode != 0:
            raise RuntimeError(f"`bench serve` ended early: {load.result().stderr[-600:]}")
    description = f"{SHARD_COUNT} shards changed their leaders {change_count} times in {LOAD_SECONDS} s"
    print(description)
    return description if change_count > SHARD_COUNT else None


if __name__ == "__main__":
    run_reproduction(__doc__, reproduce_bug)
