#!/usr/bin/env python3
"""MailrewindCorruptData does not fire for damage that the scrub finds when a node returns. Needs `prometheus`.

Trigger: a stopped node's table files are damaged, and its scrub finds that before the first scrape after its start.
Prometheus has no sample of the node from the last hour. To save that hour, it starts while the node is stopped.
With --control, it has scraped the node before the stop.
Expected (MON-4): the alert fires, because "a read failed its checksum".
Got: the counter's first sample is above 0, so increase() is 0 and no alert names the damage.
"""

import argparse
import json
import subprocess
import sys
import time
import urllib.parse
import urllib.request
from pathlib import Path

sys.dont_write_bytecode = True
from local_cluster import HOST, Cluster, create_email, run_script, wait_until

ADDRESS = "ann@example.org"
PROMETHEUS_PORT_OFFSET = 199
SCRAPE_INTERVAL_SECONDS = 15


def query_values(address: str, expression: str) -> list[float]:
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    try:
        with opener.open(f"http://{address}/api/v1/query?query={urllib.parse.quote(expression)}", timeout=30) as response:
            return [float(series["value"][1]) for series in json.load(response)["data"]["result"]]
    except OSError:
        return []


def start_prometheus(cluster: Cluster, address: str) -> subprocess.Popen:
    configuration = {
        "global": {"scrape_interval": f"{SCRAPE_INTERVAL_SECONDS}s", "evaluation_interval": "2s"},
        "rule_files": [str(Path("packaging/monitoring/alerts.yaml").resolve())],
        "scrape_configs": [{
            "job_name": "mailrewind",
            "authorization": {"credentials_file": str(cluster.cluster_directory / "monitoring.token")},
            "static_configs": [{"targets": [f"{HOST}:{cluster.get_admin_port(3)}"]}],
        }],
    }
    return subprocess.Popen(
        ["prometheus", f"--config.file={cluster.write_file('prometheus.yaml', json.dumps(configuration))}",
         f"--storage.tsdb.path={cluster.directory / 'tsdb'}", f"--web.listen-address={address}"],
        stderr=subprocess.DEVNULL)


def check_alert(arguments: argparse.Namespace) -> str | None:
    address = f"{HOST}:{arguments.base_port + PROMETHEUS_PORT_OFFSET}"
    with Cluster(arguments.base_port, shard_count=1) as cluster:
        cluster.create_mailboxes(ADDRESS)
        cluster.deliver_emails(ADDRESS, *(create_email(f"email-{index}") for index in range(300)))
        if not arguments.control:
            cluster.run_json("cluster", "stop-node", "storage3")
        prometheus = start_prometheus(cluster, address)
        try:
            wait_until(lambda: query_values(address, "up"), 60, "the first scrape")
            if arguments.control:
                cluster.run_json("cluster", "stop-node", "storage3")
            table_files = (cluster.cluster_directory / "data" / "storage3" / "shards").glob("shard-*/*/*.sst")
            table_file = max(table_files, key=lambda path: path.stat().st_size)
            with table_file.open("r+b") as output:
                output.seek(table_file.stat().st_size // 2)
                output.write(b"ZZZZ")
            cluster.run_json("cluster", "start-node", "storage3")
            counts = wait_until(lambda: query_values(address, "mailrewind_shard_corruptions_total > 0"), 60, "the scrub")
            time.sleep(2 * SCRAPE_INTERVAL_SECONDS)
            if query_values(address, 'ALERTS{alertname="MailrewindCorruptData"}'):
                return None
            return f"mailrewind_shard_corruptions_total is {counts[0]}, and MailrewindCorruptData is not active"
        finally:
            prometheus.kill()
            prometheus.wait()


run_script(check_alert, 27800)
