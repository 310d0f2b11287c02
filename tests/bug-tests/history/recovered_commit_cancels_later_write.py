#!/usr/bin/env python3
"""A shard that is recovered into its unfinished commit applies `--cancel-client` to the writes since (gaps-3).

Trigger: the commit of an undo that cancels a client is paused, storage3 is killed, and the commit is resumed and ends. The shard
is recovered from storage3. That client appends an email before the coordinator, which is recovered from storage1, reaches the shard.
With `--control` the shard is recovered from storage1 too.
Expected: the email stays, because the undo had ended before it was appended. Got: it disappears.
"""

import argparse
import signal
import sys
import threading
import time

sys.dont_write_bytecode = True
from local_cluster import LocalCluster, build_email, run_reproduction, wait_until
from recovered_shard_keeps_paused_commit import pause_commit

ADDRESS = "user@example.com"
CANCELLED_CLIENT = "127.0.0.2"


def recover_group(cluster: LocalCluster, group: str, survivor: str) -> None:
    def try_recovery() -> bool:
        result = cluster.run_command("cluster", "force-recover", "--accept-data-loss", "--accept-single-copy",
                                     "--group", group, "--from", survivor)
        print(result.stdout, result.stderr)
        return result.returncode == 0

    wait_until(try_recovery, 60, f"the recovery of group {group} from {survivor}", 2)


def recover_shard_and_freeze_coordinator(cluster: LocalCluster) -> None:
    body = {"groups": ["0"], "from": "storage3", "accept_data_loss": True, "accept_single_copy": True}
    threading.Thread(target=cluster.send_request, args=("storage3", "POST", "/api/v1/cluster/force-recover", body)).start()
    wait_until(lambda: "Forcing the recovery of group shard-0 " in (cluster.directory / "logs/storage3.log").read_text(),
               60, "the forced election", 0.002)
    cluster.signal_node("storage1", signal.SIGSTOP)


def reproduce_bug(options: argparse.Namespace) -> str | None:
    with LocalCluster(options.base_port, ("--set", "storage.memory=128MiB"), shard_count=1) as cluster:
        undo_id = pause_commit(cluster, ADDRESS)
        cluster.kill_nodes("storage3")
        cluster.call_api("POST", "/undo/resume", {})
        if (state := cluster.wait_for_undo(undo_id)["state"]) != "committed":
            raise RuntimeError(f"undo {undo_id} is {state} after `undo resume`")
        time.sleep(1)
        cluster.kill_nodes("storage1", "storage2")
        for name in ("storage1", "storage3"):
            # As after a reboot, the node then finds no record of its log, and waits for every voter.
            (cluster.directory / "data" / name / "raft/log/id").unlink()
            cluster.start_node(name)
        for name in ("storage1", "storage3"):
            wait_until(lambda: cluster.send_request(name, "GET", "/healthz")[0] == 200, 60, f"the start of {name}")
        time.sleep(8)
        recover_group(cluster, "coordinator", "storage1")
        if options.control:
            recover_group(cluster, "0", "storage1")
        else:
            recover_shard_and_freeze_coordinator(cluster)
        time.sleep(5)
        session = cluster.open_imap(ADDRESS, source_address=CANCELLED_CLIENT)
        session.require_ok("APPEND INBOX", build_email("appended"))
        session.close()
        cluster.signal_node("storage1", signal.SIGCONT)
        session = cluster.open_imap(ADDRESS)
        wait_until(lambda: b"MESSAGES 0" not in session.require_ok("STATUS Sent (MESSAGES)").lines[0], 90, "the cutover", 1)
        subjects = [message.get("subject") for message in session.list_messages("INBOX")]
        return None if "appended" in subjects else f"the acknowledged APPEND has been cancelled; INBOX holds {subjects}"


if __name__ == "__main__":
    run_reproduction(__doc__, reproduce_bug)
