#!/usr/bin/env python3
"""`cluster resume` with a restored disk gives the identifiers of lost writes to other writes (W9; P3).

Trigger:  storage2 is backed up and storage3 is killed. A client sees a new email and flags an old one. storage2 is restored
          and resumes with storage3, and other mail arrives. Then storage1 returns and is discarded. With --control,
          nothing is restored. Both reboot, except in the scenario `continuous`.
Expected: no UID or EMAILID names two emails, QRESYNC corrects the client's cache, and the lost email is kept in a file.
          In `continuous`, the shard does not serve before storage1 returns, or it serves every email under its identifiers.
Got:      the new email had the lost one's UID and EMAILID, QRESYNC reported nothing, and the lost email was erased.
"""

import argparse
import re
import sys
import time

sys.dont_write_bytecode = True
from cluster_harness import Cluster, SetupError, log_progress, poll_until, run_main
from continuous_replica_support import check_continuous_restart
from forced_recovery_reuses_identifiers import ADDRESS, read_identifiers


def select_inbox(cluster: Cluster, parameters: str = "(CONDSTORE)") -> dict[str, list]:
    """Returns the untagged responses by their name."""
    with cluster.open_session(ADDRESS) as session:
        session.xatom("ENABLE", "QRESYNC")
        session.xatom("SELECT", "INBOX", parameters)
        return dict(session.untagged_responses)


def check_identifiers(cluster: Cluster, before: dict) -> str | None:
    """Returns a violation if an identifier of `before` now names another email."""
    after = read_identifiers(cluster)
    reused = sorted(key for key in before.keys() & after.keys() if before[key] != after[key])
    return f"these identifiers name another email after the restart: {reused}" if reused else None


def run_scenario(arguments: argparse.Namespace) -> str | None:
    with Cluster(arguments.base_port) as cluster:
        cluster.start_cluster()
        cluster.create_mailboxes([ADDRESS])
        cluster.deliver_email(ADDRESS, "first")
        time.sleep(1)
        cluster.copy_data_directory(2, cluster.directory / "backup")
        cluster.wait_until_healthy()
        cluster.kill_nodes(3)
        cluster.deliver_email(ADDRESS, "lost")
        before = read_identifiers(cluster)
        with cluster.open_session(ADDRESS) as session:
            session.select("INBOX")
            session.uid("STORE", "1", "+FLAGS", r"(\Flagged)")
        cache = select_inbox(cluster)
        cluster.kill_nodes(1, 2)
        cluster.restart_frontend()
        if not arguments.control:
            cluster.restore_data_directory(2, cluster.directory / "backup")
        if arguments.scenario == "continuous":
            return check_continuous_restart(cluster, ADDRESS, {1: "first", 2: "lost"}) or check_identifiers(cluster, before)
        cluster.start_after_reboot(2, 3)
        cluster.wait_until_leaderless(2, 3)
        if not cluster.resume_cluster():
            raise SetupError("`cluster resume` was refused, so the identifiers were not checked")
        cluster.deliver_emails(ADDRESS, "after", 3)
        if violation := check_identifiers(cluster, before):
            return violation
        uid_validity = int(cache["UIDVALIDITY"][0])
        changes = select_inbox(cluster, f"(QRESYNC ({uid_validity} {int(cache['HIGHESTMODSEQ'][0])} 1:2))")
        log_progress(f"QRESYNC: {changes}")
        if arguments.control:
            return None if int(changes["UIDVALIDITY"][0]) == uid_validity else "UIDVALIDITY changed without a loss"
        corrects_flags = any(re.search(rb"UID 1\b", line) and b"Flagged" not in line for line in changes.get("FETCH", []))
        if int(changes["UIDVALIDITY"][0]) == uid_validity and not (corrects_flags and "VANISHED" in changes):
            return "QRESYNC leaves the lost email or the lost flag in the client's cache"
        cluster.start_node(1)
        poll_until(lambda: "history conflicts" in cluster.describe_status(), 60)
        cluster.run_command("cluster", "force-recover", "--accept-data-loss")
        cluster.wait_until_healthy()
        if int(select_inbox(cluster)["UIDVALIDITY"][0]) == uid_validity:
            return "UIDVALIDITY is unchanged although the loss is known"
        log_progress(cluster.describe_status())
        kept = cluster.get_data_directory(1).glob("shards/kept/*/*/cur/*")
        return None if any(b"Subject: lost" in path.read_bytes() for path in kept) else "the lost email was erased"


if __name__ == "__main__":
    run_main(run_scenario, __doc__, 22400,
             lambda parser: parser.add_argument("--scenario", choices=("rebooted", "continuous"), default="rebooted"))
