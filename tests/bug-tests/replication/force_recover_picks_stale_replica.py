#!/usr/bin/env python3
"""`cluster force-recover` prefers a stale replica to the current one whose log is damaged, which is then erased (REP-9).

Trigger:  storage3 is down while 20 emails arrive. storage2 is lost for good. storage1 stops cleanly, and one byte of an
          early record in its Raft log is inverted; its database is intact and holds every email. storage1 and storage3
          start, and the operator runs `cluster force-recover --accept-data-loss`. With --control, the operator adds
          `--from storage1`.
Expected: the survivor is "the replica with the most up-to-date log, even if it is damaged", and a damaged log loses only
          "the entries from the damage on that the state had not stored" (docs/design/replication.md): here, none.
Got:      the plan names storage3. The 20 emails are lost, and storage1 discards the only copy.
"""

import secrets
import signal
import sys
import time

sys.dont_write_bytecode = True
from cluster_harness import Cluster, SetupError, log_progress, poll_until, run_main, wait_until

ADDRESS = "user@example.org"


def invert_byte_at_marker(log_directory, marker):
    for path in sorted(log_directory.glob("*.wal")):
        if (offset := path.read_bytes().find(marker)) >= 0:
            with path.open("r+b") as file:
                file.seek(offset)
                file.write(bytes([marker[0] ^ 0xFF]))
            return
    raise SetupError(f"no segment in {log_directory} holds the email")


def run_scenario(arguments):
    with Cluster(arguments.base_port) as cluster:
        cluster.start_cluster()
        cluster.create_mailboxes([ADDRESS])
        subjects = [f"early-{secrets.token_hex(8)}", "early-2", "early-3"]
        for subject in subjects:
            cluster.deliver_email(ADDRESS, subject)
        time.sleep(2)
        cluster.stop_node(3)
        for index in range(20):
            subjects.append(f"late-{index}")
            cluster.deliver_email(ADDRESS, subjects[-1])
        time.sleep(2)
        cluster.stop_node(2, signal.SIGKILL)
        cluster.stop_node(1)
        invert_byte_at_marker(cluster.get_data_directory(1) / "raft" / "log", subjects[0].encode())
        cluster.start_node(1)
        cluster.start_node(3)
        wait_until(lambda: all("start storage2, or" in " ".join(cluster.get_status(number).get("problems", []))
                               for number in (1, 3)), 120, "storage1 and storage3 to start their replicas")
        time.sleep(2)
        log_progress(f"problems: {cluster.get_status()['problems']}")
        log_progress(f"`cluster resume` exited with {cluster.run_command('cluster', 'resume', check=False)[0]}")
        options = ["--from", "storage1"] if arguments.control else []
        _, output = cluster.run_command("cluster", "force-recover", "--accept-data-loss", *options)
        log_progress(f"`cluster force-recover`: {output['groups']}")
        poll_until(lambda: cluster.get_readiness(1) == 200 and cluster.get_readiness(3) == 200, 60)
        missing = sorted(set(subjects) - set(cluster.read_inbox(ADDRESS).values()))
        return f"{len(missing)} of {len(subjects)} acknowledged emails are lost; the plan was {output['groups']}" if missing else None


if __name__ == "__main__":
    run_main(run_scenario, __doc__, 22300)
