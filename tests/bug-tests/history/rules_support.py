"""One mailbox with an owner and a second client, on a one-node cluster that can start on an earlier release."""

import os
import re
import signal
import uuid
from pathlib import Path

from local_cluster import LocalCluster, build_email, wait_until

INTRUDER_ADDRESS = "127.0.0.2"


def create_cluster(base_port: int, *options: str) -> LocalCluster:
    """The directory that RULES_CLUSTER_DIRECTORY names keeps the nodes' logs."""
    parent = os.environ.get("RULES_CLUSTER_DIRECTORY")
    directory = Path(parent) / uuid.uuid4().hex[:8] if parent else None
    return LocalCluster(base_port, options, directory, storage_node_count=1, shard_count=1)


def upgrade_cluster(cluster: LocalCluster, launcher: str) -> None:
    cluster.kill_nodes(*cluster.processes, signal_number=signal.SIGTERM)
    cluster.launcher = launcher
    for name in cluster.get_node_names():
        cluster.start_node(name)
    cluster.wait_until_healthy()
    wait_until(lambda: cluster.call_api("GET", "/cluster")["feature_level"] >= 5, 120, "feature level 5")


def create_snapshot(cluster: LocalCluster) -> str:
    name = f"point-{uuid.uuid4().hex[:8]}"
    cluster.call_api("POST", "/snapshots", {"name": name})
    return f"snapshot:{name}"


def commit_undo(cluster: LocalCluster, **request: object) -> str:
    status = cluster.run_undo(**request)
    if status["state"] != "committed":
        raise RuntimeError(f"undo {status['id']} is {status['state']}: {status['error']}")
    return status["id"]


def list_differences(cluster: LocalCluster, undo_id: str) -> list:
    cluster.call_api("POST", f"/undo/verify?id={undo_id}", {})
    return cluster.wait_for_undo(undo_id)["verification"]["differences"]


class Mailbox:
    def __init__(self, cluster: LocalCluster) -> None:
        self.cluster = cluster
        self.address = f"user-{uuid.uuid4().hex[:8]}@example.com"
        cluster.create_mailboxes([self.address])

    def run_commands(self, *commands: str | tuple[str, bytes], source_address: str | None = None) -> None:
        session = self.cluster.open_imap(self.address, source_address=source_address)
        for command in commands:
            session.require_ok(*((command,) if isinstance(command, str) else command))
        session.close()

    def run_intruder_commands(self, *commands: str | tuple[str, bytes]) -> None:
        self.run_commands(*commands, source_address=INTRUDER_ADDRESS)

    def deliver_email(self, subject: str) -> None:
        connection = self.cluster.open_smtp()
        outcome, reply = connection.send_email([self.address], build_email(subject))[0]
        connection.close()
        if outcome != "ok":
            raise RuntimeError(f"the delivery of {subject} got {reply}")

    def expunge_first_message(self, folder: str) -> None:
        self.run_commands(f"SELECT {folder}", "STORE 1 +FLAGS (\\Deleted)", "EXPUNGE")

    def commit_undo(self, point: str, **repair: object) -> str:
        return commit_undo(self.cluster, to=point, mailboxes=[self.address], **repair)

    def cancel_intruder(self, point: str) -> str:
        return self.commit_undo(point, cancel_clients=[INTRUDER_ADDRESS])

    def restore_mail(self, **request: object) -> dict:
        return self.cluster.call_api("POST", f"/mailboxes/{self.address}/restores", request)

    def list_folders(self) -> list[str]:
        session = self.cluster.open_imap(self.address)
        lines = session.require_ok('LIST "" *').lines
        session.close()
        return [re.search(rb'"/" "?([^"\r]+)', line)[1].decode() for line in lines if b"\\Noselect" not in line and b"\\NonExistent" not in line]

    def list_emails(self) -> list[tuple[str, str]]:
        """Returns the folder and the subject of each message other than a notice."""
        session = self.cluster.open_imap(self.address)
        emails = [(folder, message["subject"]) for folder in self.list_folders() for message in session.list_messages(folder)
                  if "$UndoNotice" not in message["flags"]]
        session.close()
        return sorted(emails)
