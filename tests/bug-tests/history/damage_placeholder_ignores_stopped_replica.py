#!/usr/bin/env python3
"""A placeholder replaces a body of which a stopped node has an intact copy, and that node deletes its copy on its return (P1, P2).

Trigger:  in a cluster of four nodes, one byte of a body is damaged on two replicas. The node with the third stays down for longer than
          `cluster.rebuild_delay`, and then returns with its disk. No operator gives a command.
Expected: the email stays unreadable while that node is down (design/storage), and is repaired from it afterwards.
Got:      the rebuild removes the stopped replica from the group at once, and the new, empty replica confirms the loss.
Control:  the node returns before `cluster.rebuild_delay` has passed.
"""

import sys

sys.dont_write_bytecode = True
from damage_support import (ADDRESS, FILLER_ADDRESS, PLACEHOLDER, SMALL_LOG_OPTION, build_text, damage_segments, find_files,
                            list_checkpoints, log_status, trigger_checkpoint, try_fetch)
from local_cluster import build_email, run_reproduction
from record_support import LoggedCluster, deliver_email, get_data_directory, log_progress, poll_until, wait_until_listening


def reproduce(options) -> str | None:
    text = build_text("letter", 8)
    settings = (SMALL_LOG_OPTION, f"--set=cluster.rebuild_delay={'10m' if options.control else '20s'}")
    with LoggedCluster(options.base_port, settings, storage_node_count=4, shard_count=1, heap="384m") as cluster:
        cluster.create_mailboxes([ADDRESS, FILLER_ADDRESS])
        deliver_email(cluster, [ADDRESS], build_email("contract") + text)
        hosts = [name for name in cluster.storage_nodes if (get_data_directory(cluster, name) / "shards/shard-0").exists()]
        for _ in range(4):
            trigger_checkpoint(cluster, hosts)
        *damaged_nodes, intact_node = hosts
        log_progress(f"killing {intact_node} of {hosts}")
        cluster.kill_nodes(intact_node)
        for name in damaged_nodes:
            damage_segments(cluster, name, text[3000:3060])
        early_email = poll_until(lambda: try_fetch(cluster), 75, 2)
        log_progress(f"while {intact_node} is down, the email ends with {early_email and early_email[-50:]}")
        log_status(cluster, damaged_nodes[0])
        log_progress(f"intact copies on {intact_node}: {[path.name for path in find_files(cluster, intact_node, text)]}")
        cluster.start_node(intact_node)
        wait_until_listening(cluster, intact_node)
        email = poll_until(lambda: try_fetch(cluster), 60, 2)
        if not email:
            return f"the email is unreadable 60 s after the return of {intact_node}"
        if text in email:
            return None
        poll_until(lambda: not list_checkpoints(cluster, intact_node), 40)
        log_status(cluster, damaged_nodes[0])
        paths = [str(path.relative_to(cluster.directory)) for name in cluster.storage_nodes for path in find_files(cluster, name, text)]
        return f"the email has {email.count(PLACEHOLDER)} placeholder lines after the return of {intact_node}; files with its body: {paths}"


run_reproduction(__doc__, reproduce)
