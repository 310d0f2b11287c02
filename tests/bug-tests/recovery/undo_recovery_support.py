"""Steps that the scripts about undos across a forced recovery share."""

from cluster_harness import Cluster


def run_with_script(cluster: Cluster, source: str, *arguments: str) -> dict:
    path = cluster.directory / "filter.sieve"
    path.write_text(source)
    return cluster.run_command(*arguments, path)[1]


def list_undo_states(cluster: Cluster) -> dict[str, str]:
    return {undo["id"]: undo["state"] for undo in cluster.run_command("undo", "list", check=False)[1].get("undos", [])}


def restart_without_quorum(cluster: Cluster) -> None:
    """Leaves the current storage1 and the stale storage3 running, without a leader."""
    cluster.kill_nodes(1, 2)
    cluster.start_node(1)
    cluster.start_node(3)
    cluster.wait_until_leaderless(1, 3)


def recover_group(cluster: Cluster, group: str, node_number: int) -> None:
    cluster.run_command("cluster", "force-recover", "--accept-data-loss", "--group", group, "--from", f"storage{node_number}")
