"""Checks for a lagging storage3 that restarts without a reboot, beside a storage2 that has lost acknowledged mail.

Only storage1, which is down, has all mail.
"""

from cluster_harness import Cluster, log_progress, poll_until, wait_until

OBSERVATION_SECONDS = 20


def check_inbox(cluster: Cluster, address: str, expected_inbox: dict[int, str], phase: str) -> str | None:
    """Returns a violation unless INBOX has each UID and subject of `expected_inbox`, before and after a new delivery."""
    inboxes = [cluster.read_inbox(address)]
    subject = phase.replace(" ", "-")
    cluster.deliver_email(address, subject)
    inboxes.append(cluster.read_inbox(address))
    log_progress(f"INBOX {phase}: {inboxes[-1]}")
    for inbox in inboxes:
        if not expected_inbox.items() <= inbox.items():
            return f"INBOX is {inbox} {phase}, but {expected_inbox} was acknowledged"
    if subject not in inboxes[-1].values():
        return f"INBOX lacks the new email {phase}: {inboxes[-1]}"
    return None


def check_continuous_restart(cluster: Cluster, address: str, expected_inbox: dict[int, str], resume: bool = True) -> str | None:
    """Starts storage2 and storage3, runs `cluster resume` if `resume` is set, and then starts storage1.

    Returns a violation if the shard serves without `expected_inbox` in any phase. It must serve in the last one.
    """
    def is_serving() -> bool:
        return cluster.try_read_inbox(address) is not None or cluster.try_deliver(address, "probe") == 250

    cluster.start_node(2)
    cluster.start_node(3)
    wait_until(lambda: all(map(cluster.get_readiness, (2, 3))), 90, "storage2 and storage3 to start")
    violation = None
    if poll_until(is_serving, OBSERVATION_SECONDS, 1):
        violation = check_inbox(cluster, address, expected_inbox, "without an operator")
    else:
        log_progress(f"no service for {OBSERVATION_SECONDS} s: {cluster.describe_status()}")
        if resume and (cluster.resume_cluster() or is_serving()):
            violation = check_inbox(cluster, address, expected_inbox, "after the resume")
    if violation:
        return violation
    cluster.start_node(1)
    if not poll_until(is_serving, 90, 1):
        return f"no service for 90 s after the return of storage1: {cluster.describe_status()}"
    return check_inbox(cluster, address, expected_inbox, "after the return of storage1")
