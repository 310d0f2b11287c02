#!/usr/bin/env python3
"""All nodes lose power just after the first has adopted a restore's topology, and the others delete their replicas (BAK-7).

Trigger:  the nodes are killed when the first has its topology file (--scenario adopted, the default). In the scenario `discarded`, the restore
          fails on a missing object, and the operator restarts the nodes and runs `cluster init`.
Expected: the restored cluster serves all mail. In `discarded`, the new cluster has none of the backup's mailboxes.
"""

import subprocess
import sys
import time

sys.dont_write_bytecode = True
from local_cluster import LocalCluster, run_reproduction, wait_until
from vault_backup import RESTORED_PORT_OFFSET, EmptyCluster, create_backup, create_store, deliver_email, list_subjects, run_checked

ADDRESSES = [f"user{index}@example.com" for index in range(6)]


def restart_storage_nodes(cluster: EmptyCluster) -> None:
    for name in cluster.storage_nodes:
        cluster.start_node(name)
    wait_until(lambda: all(cluster.send_request(name, "GET", "/healthz")[0] == 200 for name in cluster.storage_nodes), 120, "the restarted nodes")


def interrupt_adoption(restored: EmptyCluster, is_control: bool) -> str | None:
    paths = [restored.directory / "data" / name / "cluster/topology.pb" for name in restored.storage_nodes]
    with subprocess.Popen([restored.launcher, "--cluster", restored.directory, "backup", "restore"]) as command:
        while not paths[0].exists() and command.poll() is None:
            time.sleep(0.0005)
        if is_control:
            command.wait()
        restored.kill_nodes(*restored.storage_nodes)
        command.kill()
    if not is_control and [path.exists() for path in paths] != [True, False, False]:
        raise RuntimeError("the first node is not the only one with a topology")
    restart_storage_nodes(restored)
    try:
        restored.start_frontends()
    except TimeoutError:
        return f"the restored cluster does not serve: {restored.call_api('GET', '/cluster')['problems'][:2]}"
    found = [list_subjects(restored, address) for address in ADDRESSES]
    return None if found == [{"INBOX": ["invoice"]}] * len(ADDRESSES) else f"the restored mailboxes have {found}"


def discard_restore(restored: EmptyCluster) -> str | None:
    if restored.run_command("backup", "restore").returncode == 0:
        raise RuntimeError("the restore has succeeded without its manifest")
    wait_until(lambda: list(restored.directory.glob("data/*/raft/groups/shard-1/checkpoints/snapshot_*")), 60, "a restored replica")
    restored.kill_nodes(*restored.storage_nodes)
    restart_storage_nodes(restored)
    run_checked(restored, "cluster", "init")
    restored.start_frontends()
    mailboxes = restored.call_api("GET", "/mailboxes")["mailboxes"]
    return f"the new cluster has {mailboxes}" if mailboxes else None


def reproduce(options) -> str | None:
    with create_store() as store:
        with LocalCluster(options.base_port, store.settings, storage_node_count=1, shard_count=2) as cluster:
            cluster.create_mailboxes(ADDRESSES)
            for address in ADDRESSES:
                deliver_email(cluster, address, "invoice")
            create_backup(cluster)
        with EmptyCluster(options.base_port + RESTORED_PORT_OFFSET, store.settings, shard_count=2) as restored:
            if options.scenario == "adopted":
                return interrupt_adoption(restored, options.control)
            for manifest in store.directory.glob("*/shard-0/checkpoints/*"):
                manifest.unlink()
            return discard_restore(restored)


run_reproduction(__doc__, reproduce, ("adopted", "discarded"))
