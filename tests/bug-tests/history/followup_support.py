"""A slow user script, and concurrent deliveries."""

from __future__ import annotations

import time
from concurrent.futures import ThreadPoolExecutor

from local_cluster import LocalCluster
from stress_support import deliver_email, install_scripts

ADDRESS = "user@example.org"


def install_slow_script(cluster: LocalCluster, rule_count: int = 30, suffix: str = "") -> None:
    """Each rule takes about 10 million steps for any email."""
    source = 'require ["variables", "regex", "fileinto", "date", "relational"]; set "a" "' + "a" * 4096 + '";'
    source += 'if string :regex "${a}" "a.{0,800}b" {}\n' * rule_count + suffix
    if refusal := install_scripts(cluster, ADDRESS, {"rules": source}):
        raise RuntimeError(refusal)


def time_delivery(cluster: LocalCluster, content: bytes) -> tuple[str, str, float]:
    """Returns the outcome, the reply and the duration in seconds."""
    start_time = time.monotonic()
    return *deliver_email(cluster, ADDRESS, content), round(time.monotonic() - start_time, 1)


def deliver_concurrently(cluster: LocalCluster, contents: list[bytes]) -> list[tuple[str, str, float]]:
    with ThreadPoolExecutor(len(contents)) as executor:
        return list(executor.map(lambda content: time_delivery(cluster, content), contents))
