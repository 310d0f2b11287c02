#!/usr/bin/env python3
"""The loop in docs/guide/upgrading.md restarts the last running front-end, so no mail flows.

Trigger: for each of two front-ends, wait until `cluster status` is healthy, then restart it as `systemctl restart` does
with the shipped Type=exec unit: SIGTERM, wait for the exit, start the process, and return at once. Then wait for the
node's /readyz, as the manual's loop does. With --control, the loop waits until the front-end accepts connections.
Expected: some front-end always accepts connections (UPG-1).
Got, with a loop that waited only for a healthy status: the status is healthy while frontend1 is still starting, and for seconds both front-ends refuse connections.
The script takes the condition from docs/guide/upgrading.md; a fix in that loop needs the same change here.
"""

import os
import signal
import socket
import subprocess
import sys
import threading
import time
import urllib.request

sys.dont_write_bytecode = True
from local_cluster import HOST, LAUNCHER, Cluster, run_script, wait_until

FRONTEND_PORT_COUNT = 6
SMTP_PORT_OFFSET = 1


def is_accepting(port):
    try:
        with socket.create_connection((HOST, port), 30) as connection:
            return connection.recv(3) == b"220"
    except OSError:
        return False


def is_ready(admin_port):
    try:
        urllib.request.build_opener(urllib.request.ProxyHandler({})).open(f"http://{HOST}:{admin_port}/readyz", timeout=30).close()
        return True
    except OSError:
        return False


def check_restart(arguments):
    with Cluster(arguments.base_port, frontend_count=2, storage_node_count=1) as cluster:
        ports = [arguments.base_port + index * FRONTEND_PORT_COUNT + SMTP_PORT_OFFSET for index in range(2)]
        admin_ports = {node["name"]: node["admin_port"] for node in cluster.run_json("cluster", "status")["nodes"]}
        outage_times = []
        finished = threading.Event()

        def probe_frontends():
            while not finished.wait(0.05):
                if not any(map(is_accepting, ports + ports)):
                    outage_times.append(time.monotonic())

        prober = threading.Thread(target=probe_frontends, daemon=True)
        prober.start()
        client_file = cluster.cluster_directory / "client.yaml"
        environment = {**os.environ, "MAILREWIND_SKIP_BUILD": "1", "MAILREWIND_NODE_JAVA_OPTIONS": "-Xmx512m"}
        status_command = [LAUNCHER, "cluster", "status", "--json", "--cluster", client_file]
        for name, port in zip(("frontend1", "frontend2"), ports):
            wait_until(lambda: b'"healthy":true' in subprocess.run(status_command, capture_output=True).stdout, 120, "health", 1)
            pid = cluster.list_pids()[name]
            configuration_file = open(f"/proc/{pid}/cmdline").read().rstrip("\0").split("\0")[-1]
            os.kill(pid, signal.SIGTERM)
            wait_until(lambda: name not in cluster.list_pids(), 60, f"{name} to exit", 0.02)
            subprocess.Popen([LAUNCHER, "server", "--config", configuration_file], env=environment,
                             stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
            if arguments.control:
                wait_until(lambda: is_accepting(port), 120, f"{name} to accept connections")
            else:
                wait_until(lambda: is_ready(admin_ports[name]), 120, f"{name} to pass /readyz", 1)
        wait_until(lambda: all(map(is_accepting, ports)), 120, "both front-ends to accept connections")
        finished.set()
        prober.join()
        if len(outage_times) > 1:
            return f"no front-end accepted connections for {outage_times[-1] - outage_times[0]:.1f} s"
        return None


run_script(check_restart, 27200)
