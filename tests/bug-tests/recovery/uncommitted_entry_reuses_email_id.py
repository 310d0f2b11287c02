#!/usr/bin/env python3
"""A forced recovery from a deposed leader gives the EMAILID of a lost email to another (the rest of W9; IMP-3).

Trigger:  the followers are cut off, and the leader logs an APPEND that gets no reply. It is killed. The followers accept
          another email and are lost. The groups are recovered from the former leader. With --control, there is no APPEND.
Expected: no EMAILID names two different emails.
Got:      the appended email has the EMAILID of the lost one.
"""

import argparse
import contextlib
import signal
import socket
import sys
import threading
import time

sys.dont_write_bytecode = True
from cluster_harness import HOST, Cluster, find_bytes, run_main, wait_until
from forced_recovery_reuses_identifiers import ADDRESS, read_identifiers

CONTENT = b"Subject: uncommitted\r\n\r\nTest body.\r\n"


class Proxy:
    """Forwards connections from `port` to `target_port`. While `is_cut` is set, it closes each one that carries data."""

    def __init__(self, port: int, target_port: int):
        self.listener = socket.create_server((HOST, port))
        self.target_port = target_port
        self.is_cut = False
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self) -> None:
        while True:
            client, _ = self.listener.accept()
            try:
                server = socket.create_connection((HOST, self.target_port))
            except OSError:
                client.close()
                continue
            for sockets in ((client, server), (server, client)):
                threading.Thread(target=self.forward_data, args=sockets, daemon=True).start()

    def forward_data(self, source: socket.socket, target: socket.socket) -> None:
        with contextlib.suppress(OSError):
            target.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while (data := source.recv(1 << 16)) and not self.is_cut:
                target.sendall(data)
        with contextlib.suppress(OSError):
            target.shutdown(socket.SHUT_RDWR)


class ProxiedCluster(Cluster):
    """Each storage node advertises the address of its proxy."""

    def __init__(self, base_port: int):
        super().__init__(base_port)
        self.proxies = {number: Proxy(base_port + 10 * number, base_port + 10 * number + 5) for number in self.seed_numbers}

    def start_node(self, number: int, **options) -> None:
        settings = {"rpc.listen": f"{HOST}:{self.proxies[number].target_port}", "rpc.advertise": self.get_rpc_address(number)}
        super().start_node(number, settings, **options)


def run_scenario(arguments: argparse.Namespace) -> str | None:
    with ProxiedCluster(arguments.base_port) as cluster:
        cluster.start_cluster()
        cluster.create_mailboxes([ADDRESS])
        with cluster.open_session(ADDRESS) as session:
            session.append("INBOX", None, None, b"Subject: first\r\n\r\n")
            leader = wait_until(lambda: cluster.find_leader(0), 30, "a leader")
            followers = sorted({1, 2, 3} - {leader})
            for number in followers:
                cluster.proxies[number].is_cut = True
            if not arguments.control:
                session.send(b"a APPEND INBOX {%d+}\r\n%b\r\n" % (len(CONTENT), CONTENT))
                log_directory = cluster.get_data_directory(leader) / "raft/log"
                wait_until(lambda: find_bytes(log_directory, "*.wal", b"uncommitted"), 10, "the entry in the leader's log")
                time.sleep(0.2)
            cluster.stop_process("frontend", signal.SIGKILL)
            cluster.kill_nodes(leader)
        for number in followers:
            cluster.proxies[number].is_cut = False
        cluster.start_frontend()
        cluster.deliver_email(ADDRESS, "lost")
        before = read_identifiers(cluster)
        cluster.kill_nodes(*followers)
        cluster.start_node(leader)
        cluster.force_recovery(leader)
        cluster.deliver_email(ADDRESS, "after")
        after = read_identifiers(cluster)
        reused = {key: (before[key], after[key]) for key in before.keys() & after.keys() if before[key] != after[key]}
        return f"identifiers name two emails: {reused}" if reused else None


if __name__ == "__main__":
    run_main(run_scenario, __doc__, 22400)
