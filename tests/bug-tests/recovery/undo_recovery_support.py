"""Steps that the scripts about undos across an outage or a forced recovery share."""

import contextlib
import signal
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

from cluster_harness import Cluster, wait_until


def run_with_script(cluster: Cluster, source: str, *arguments: str) -> dict:
    path = cluster.directory / "filter.sieve"
    path.write_text(source)
    return cluster.run_command(*arguments, path)[1]


def list_undo_states(cluster: Cluster) -> dict[str, str]:
    return {undo["id"]: undo["state"] for undo in cluster.run_command("undo", "list", check=False)[1].get("undos", [])}


def stop_shards(cluster: Cluster) -> list[int]:
    """Kills two of five nodes, and returns the shards that then have no leader."""
    cluster.kill_nodes(4, 5)
    previous_lists = [None]

    def has_stable_outage() -> bool:
        previous_lists.append(cluster.get_status().get("leaderless_shards"))
        return bool(previous_lists[-1]) and previous_lists[-4:].count(previous_lists[-1]) == 4

    wait_until(has_stable_outage, 60, "a stable list of leaderless shards", 2)
    return previous_lists[-1]


def restart_without_quorum(cluster: Cluster) -> None:
    """Leaves the current storage1 and the stale storage3 running, without a leader."""
    cluster.kill_nodes(1, 2)
    cluster.start_after_reboot(1, 3)
    cluster.wait_until_leaderless(1, 3)


def recover_group(cluster: Cluster, group: str, node_number: int) -> None:
    cluster.run_command("cluster", "force-recover", "--accept-data-loss", "--accept-single-copy",
                        "--group", group, "--from", f"storage{node_number}", number=node_number)


@contextlib.contextmanager
def recover_shard_before_catch_up(cluster: Cluster, shard: int, node_number: int) -> Iterator[None]:
    """Recovers `shard`, and freezes the other nodes from its election to the end of the block. One must lead the coordinator."""
    other_numbers = [number for number in cluster.list_running_nodes() if number != node_number]
    with ThreadPoolExecutor() as executor:
        command = executor.submit(recover_group, cluster, str(shard), node_number)
        wait_until(lambda: f"Forcing the recovery of group shard-{shard} " in cluster.read_node_log(node_number),
                   60, "the forced election", 0.002)
        for number in other_numbers:
            cluster.signal_node(number, signal.SIGSTOP)
        try:
            yield
        finally:
            for number in set(other_numbers) & set(cluster.list_running_nodes()):
                cluster.signal_node(number, signal.SIGCONT)
        command.result()
