#!/usr/bin/env python3
"""The shipped Prometheus job cannot scrape a front-end that has the shipped configuration. Needs Prometheus.

Trigger: a front-end runs with examples/frontend.yaml, and Prometheus with monitoring/prometheus.yaml; only hosts, ports
and paths are replaced. The mail certificate is for mail.example.com and has its own authority, as a public one does.
With --control, the front-end's `tls` section names its node certificate, which mail clients would not accept.
Expected (MON-4, docs/guide/monitoring.md): the job scrapes the front-end, which alone has the metrics of the delivery alerts.
Got: its admin port presents the mail certificate, and the job trusts only ca.crt and the node's host name. The target is
down, so MailrewindNodeDown fires, and MailrewindDeliveriesDeferred and MailrewindSlowDeliveries cannot.
"""

import argparse
import json
import os
import re
import shutil
import subprocess
import sys
import tempfile
import urllib.request
from pathlib import Path
from typing import Any

sys.dont_write_bytecode = True
from local_cluster import HOST, LAUNCHER, SetupError, run_script, wait_until


def run_command(*arguments: object) -> None:
    subprocess.run([LAUNCHER, *map(str, arguments)], stdout=subprocess.DEVNULL, check=True)


def write_configurations(directory: Path, base_port: int, control: bool) -> None:
    ports = {port: base_port + index for index, port in enumerate(("7100", "7101", "7102", "143", "993", "24"))}
    for name in ("examples/frontend.yaml", "monitoring/prometheus.yaml"):
        text = Path("packaging", name).read_text()
        text = re.sub(r'(?m)^.*(?:name: storage[23],|"storage1.example.com:7101").*\n|, "frontend2[^"]*"', "", text)
        text = re.sub(r'"?[\w.]+:(7100|7101|7102|143|993|24)\b"?', lambda match: f'"{HOST}:{ports[match[1]]}"', text)
        text = text.replace("/var/lib/mailrewind", str(directory))
        text = text.replace("scrape_configs:", "global: {scrape_interval: 1s}\nscrape_configs:")
        if control:
            text = re.sub(r"mail\.example\.com\.(crt|key)", r"frontend1.\1", text)
            text = text.replace("server_name: mail.example.com", "ca_file: ca.crt")
        (directory / Path(name).name).write_text(text)
    shutil.copy("packaging/monitoring/alerts.yaml", directory)


def find_scraped_target(port: int) -> dict[str, Any] | None:
    """Returns the front-end's target once a scrape has reached its port."""
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    try:
        with opener.open(f"http://{HOST}:{port}/api/v1/targets", timeout=10) as response:
            targets = json.load(response)["data"]["activeTargets"]
    except OSError:
        return None
    return next((target for target in targets if target["health"] == "up" or "x509" in target["lastError"]), None)


def check_scrape(arguments: argparse.Namespace) -> str | None:
    if not shutil.which("prometheus"):
        raise SetupError("prometheus is not installed")
    with tempfile.TemporaryDirectory(prefix="mailrewind-repro-") as name:
        directory = Path(name)
        for secret in ("cluster.secret", "monitoring.token"):
            run_command("token", "create", directory / secret)
        run_command("certificate", "create", "frontend1", "--host", HOST, "--directory", directory)
        run_command("certificate", "create", "mail.example.com", "--directory", directory / "public")
        for path in (directory / "public").glob("mail.*"):
            shutil.copy(path, directory)
        write_configurations(directory, arguments.base_port, arguments.control)
        prometheus_port = arguments.base_port + 10
        commands = (
            [LAUNCHER, "server", "--config", f"{directory}/frontend.yaml"],
            [
                "prometheus",
                f"--config.file={directory}/prometheus.yaml",
                f"--storage.tsdb.path={directory}/prometheus",
                f"--web.listen-address={HOST}:{prometheus_port}",
            ],
        )
        # The mail certificate's authority stands for a public one, which the system trusts.
        environment = {**os.environ, "SSL_CERT_FILE": str(directory / "public/ca.crt")}
        processes = [subprocess.Popen(command, stderr=subprocess.DEVNULL, env=environment) for command in commands]
        try:
            target = wait_until(lambda: find_scraped_target(prometheus_port), 90, "a scrape of the front-end")
        finally:
            for process in processes:
                process.kill()
                process.wait()
        if target["labels"]["job"] != "mailrewind":
            return f"the alerts do not select the target's labels {target['labels']}"
        return None if target["health"] == "up" else f"the front-end's target is down: {target['lastError']}"


run_script(check_scrape, 27800)
