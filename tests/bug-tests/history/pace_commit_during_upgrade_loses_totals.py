#!/usr/bin/env python3
"""If a commit continues under a leader that is upgraded from 0.4.0, its result omits most changed mailboxes (pace-1).

Trigger: a commit that changes 2,000 mailboxes starts on 0.4.0 and is paused. The shard's leader is upgraded, the commit is
resumed, and then the other nodes are upgraded. The control resumes it after the last node. PREVIOUS_LAUNCHER names a build of 0.4.0.
Expected: "upgraded nodes cut no mailbox over until the rise" (docs/guide/upgrading.md), and the undo reports 2,000 changed mailboxes.
Got: the upgraded leader logs the parts that its old followers build, but their totals are lost.
"""

import os
import subprocess
import time

from leader_support import get_leaderships
from local_cluster import LocalCluster, build_email, run_reproduction, wait_until
from upgrade_rolling import UpgradingCluster

ADDRESSES = [f"user{index}@example.org" for index in range(2000)]
BATCH_SIZE = 100


def deliver_misfiled_mail(cluster: LocalCluster) -> None:
    for index in range(0, len(ADDRESSES), BATCH_SIZE):
        recipients = ADDRESSES[index:index + BATCH_SIZE]
        while recipients:
            results = cluster.open_smtp().send_email(recipients, build_email("misfiled"))
            recipients = [address for address, (outcome, _) in zip(recipients, results) if outcome != "ok"]


def reproduce(options) -> str | None:
    if not os.environ.get("PREVIOUS_LAUNCHER"):
        os.environ["PREVIOUS_LAUNCHER"] = subprocess.check_output([".ci/build-previous-release", "0.4.0"], text=True).splitlines()[-1]
    with UpgradingCluster(options.base_port, shard_count=1) as cluster:
        for index in range(0, len(ADDRESSES), 500):
            cluster.create_mailboxes(ADDRESSES[index:index + 500])
        version = cluster.set_filter('require "fileinto"; fileinto "Junk";')
        deliver_misfiled_mail(cluster)
        status = cluster.run_undo(to=f"filter:{version}", filter="keep;", commit=False)
        cluster.call_api("POST", "/undo/commit", {"repair_revision": status["repair_revision"]})
        cluster.call_api("POST", "/undo/pause", {})

        cluster.upgrade_nodes("storage1")
        wait_until(lambda: get_leaderships(cluster)["storage1"], 120, "storage1 to lead the shard", 0.5)
        if not options.control:
            cluster.call_api("POST", "/undo/resume", {})
        time.sleep(10)
        print(f"Before the rise, {cluster.call_api('GET', '/undo')['mailboxes_done']} mailboxes are cut over")
        cluster.upgrade_nodes("storage2", "storage3", "frontend1", "frontend2")
        if options.control:
            cluster.call_api("POST", "/undo/resume", {})
        status = cluster.wait_for_undo(status["id"])
        if status["state"] != "committed" or any(cluster.open_imap(address).list_messages("Junk") for address in ADDRESSES[::50]):
            return f"the undo is {status['state']}, and has not repaired every mailbox"
        if status["mailboxes_changed"] != len(ADDRESSES):
            return f"the undo has changed {len(ADDRESSES)} mailboxes, but reports {status['mailboxes_changed']}"
    return None


if __name__ == "__main__":
    run_reproduction(__doc__, reproduce)
