#!/usr/bin/env python3
"""Discarded replicas keep none of the lost mail if the survivor was paused while it led (runbook-3; P2, REP-6).

Trigger:  the shard's leader is paused, and clients' writes reach its socket. The other two nodes acknowledge five emails, and
          are killed 10 s later. The leader continues and logs those writes. The shard is recovered by force from it. The other nodes
          return, `cluster force-recover` is repeated, and the kept Maildirs are imported. With --control, the leader is killed instead.
Expected: the kept Maildirs have the mail from 5 s before the histories parted, so the mailbox ends with every acknowledged email.
Got:      the time of the survivor's uncommitted entry counts as that point, and both replicas erase the only copies.
Needs root, ptrace, nftables and `unshare` with a network namespace.
"""

import argparse
import contextlib
import ctypes
import os
import signal
import subprocess
import sys
import time
from collections.abc import Iterator
from pathlib import Path

sys.dont_write_bytecode = True
from cluster_harness import LAUNCHER, Cluster, SetupError, find_bytes, log_progress, run_main, wait_until
from upgrade_locks_out_running_frontend import FRONTEND_GROUP_ID, enter_network_namespace, restart_frontend_with_group_id

ADDRESS = "user@example.org"
# The front-end has this long to send the writes to the paused leader, which has twice as long to log them after the pause.
SETTINGS = {"cluster.election_timeout": "5s"}
PTRACE_DETACH = 17
PTRACE_SEIZE = 0x4206


def filter_rpc_packets(cluster: Cluster, number: int) -> None:
    """Lets only the front-end's data reach the node's RPC port. A higher term or a closed connection would cancel the writes."""
    port = cluster.get_rpc_address(number).rpartition(":")[2]
    rules = f" meta skgid {FRONTEND_GROUP_ID} tcp flags & (fin | rst) == 0 accept\n tcp dport {port} drop\n"
    subprocess.run(["nft", "-f", "-"], text=True, check=True,
                   input=f"table inet peers {{\n chain output {{\n type filter hook output priority 0;\n{rules} }}\n}}\n")


def call_ptrace(request: int, thread_id: int) -> None:
    if ctypes.CDLL(None, use_errno=True).ptrace(request, thread_id, None, None):
        raise SetupError(f"ptrace request {request} failed for thread {thread_id}: {os.strerror(ctypes.get_errno())}")


@contextlib.contextmanager
def suspend_step_down_timer(process_id: int) -> Iterator[None]:
    """Keeps JRaft's step-down timer in a paused process stopped after SIGCONT. It has expired, and would race with the writes."""
    thread_ids = [int(path.parent.name) for path in Path(f"/proc/{process_id}/task").glob("*/comm")
                  if path.read_text().startswith("raft-library")]
    if not thread_ids:
        raise SetupError(f"process {process_id} has no step-down timer thread")
    with contextlib.ExitStack() as stack:
        for thread_id in thread_ids:
            call_ptrace(PTRACE_SEIZE, thread_id)
            stack.callback(call_ptrace, PTRACE_DETACH, thread_id)
            os.waitpid(thread_id, 0)
        yield


def import_kept_mail(cluster: Cluster, node_numbers: list[int]) -> None:
    """Starts the nodes, discards their conflicting replicas, and imports what they keep."""
    for number in node_numbers:
        cluster.start_node(number)
    wait_until(lambda: cluster.describe_status().count("shard 0: its history conflicts") == len(node_numbers), 60, "the conflicts")
    log_progress(f"repeated recovery: {cluster.run_command('cluster', 'force-recover', '--accept-data-loss')[1]['groups']}")
    cluster.wait_until_healthy()
    for maildir in cluster.directory.glob("storage*/shards/kept/*-mail-*/*"):
        log_progress(f"{maildir}: {cluster.run_command('mailbox', 'import', maildir.name, '--maildir', maildir)[1]}")


def run_scenario(arguments: argparse.Namespace) -> str | None:
    enter_network_namespace()
    with Cluster(arguments.base_port, settings=SETTINGS) as cluster:
        cluster.start_cluster()
        restart_frontend_with_group_id(cluster, LAUNCHER)
        cluster.create_mailboxes([ADDRESS])
        time.sleep(5)
        expected_subjects = cluster.deliver_emails(ADDRESS, "shared", 1)
        survivor = wait_until(lambda: cluster.find_leader(0), 30, "a leader")
        process_id = cluster.processes[f"storage{survivor}"].pid
        others = [number for number in (1, 2, 3) if number != survivor]
        with contextlib.ExitStack() as stack:
            sessions = [stack.enter_context(cluster.open_session(ADDRESS, login_timeout=30)) for _ in range(10)]
            for index in range(300):
                sessions[index % 10].create(f"Earlier{index}")
            if arguments.control:
                cluster.kill_nodes(survivor)
            else:
                filter_rpc_packets(cluster, survivor)
                cluster.signal_node(survivor, signal.SIGSTOP)
                os.waitpid(process_id, os.WUNTRACED)
            for index, session in enumerate(sessions):
                session.send(b"write CREATE Project%d\r\n" % index)
            expected_subjects |= cluster.deliver_emails(ADDRESS, "later", 5)
            time.sleep(10)
            cluster.kill_nodes(*others)
            if arguments.control:
                cluster.start_node(survivor)
            else:
                with suspend_step_down_timer(process_id):
                    cluster.signal_node(survivor, signal.SIGCONT)
                    wait_until(lambda: find_bytes(cluster.get_data_directory(survivor) / "raft/log", "*", b"Project"),
                               30, "the survivor to log a queued write")
                subprocess.run(["nft", "delete", "table", "inet", "peers"], check=True)
        cluster.force_recovery(survivor)
        cluster.read_inbox(ADDRESS)
        with cluster.open_session(ADDRESS, login_timeout=30) as session:
            if not arguments.control and not any(b"Project" in line for line in session.list()[1]):
                raise SetupError("the recovery has committed no write of the survivor")
        import_kept_mail(cluster, others)
        missing_subjects = sorted(expected_subjects - set(cluster.read_inbox(ADDRESS).values()))
        return f"neither the mailbox nor a kept Maildir has {missing_subjects}" if missing_subjects else None


if __name__ == "__main__":
    run_main(run_scenario, __doc__, 22400)
