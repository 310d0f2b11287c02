#!/usr/bin/env python3
"""Checks the invariants of docs/design/undo-rules.md on one node, with random writes between undos. See README.md."""

from __future__ import annotations

import argparse
import random
import signal
import sys
import time
import urllib.parse
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

sys.dont_write_bytecode = True
from local_cluster import AdminError, ImapConnection, LocalCluster, Reply, build_email, parse_fetch

SECOND_SOURCE_ADDRESS = "127.0.0.2"
CUSTOM_FOLDERS = ("Work", "Old", "Work/Sub", "Spam")
FOLDERS = ("INBOX", "INBOX", "INBOX", "Junk", "Junk", "Trash", *CUSTOM_FOLDERS)
FLAGS = ("\\Seen", "\\Seen", "\\Flagged", "\\Deleted", "\\Seen \\Deleted", "Label")
ACTIONS = ("keep;", "keep;", "discard;", 'fileinto "Junk";', 'fileinto "Junk";', 'fileinto "Work";', 'fileinto :create "Old";', 'fileinto "Trash";',
           'fileinto "Work"; keep;', 'fileinto "Junk"; fileinto :create "Work/Sub";', 'fileinto :flags "\\\\Seen" "Junk";', 'keep :flags "Filed";')
STATEFUL_TESTS = ('mailboxexists "Work"', 'mailboxexists "Old"', 'duplicate :header "X-Class"', 'duplicate :header "X-Class" :seconds 4 :last')
EMAIL_CLASS_COUNT = 4


class User:
    """One mailbox with two sessions, whose views become stale during undos. `log` has each request and its outcome."""

    def __init__(self, cluster: LocalCluster, address: str, seed: int) -> None:
        self.cluster, self.address, self.random = cluster, address, random.Random(f"{seed}/{address}")
        self.sessions: dict[str, ImapConnection] = {}
        self.uids: dict[str, list[int]] = {}
        self.emails: list[bytes] = []
        self.log: list[str] = []
        self.errors: list[str] = []

    def execute(self, source_address: str, command: str, literal: bytes | None = None) -> Reply:
        reply = self.sessions[source_address].execute(command, literal)
        self.log.append(f"{source_address} {command} -> {reply.text}")
        if any(word in reply.text for word in ("SERVERBUG", "UNAVAILABLE", "BAD")) and "selected" not in reply.text:
            self.errors.append(self.log[-1])
        return reply

    def deliver_email(self) -> None:
        if self.emails and self.random.random() < 0.25:
            content = self.random.choice(self.emails)
        else:
            size_bytes = self.random.choice([0] * 10 + [9000, 250_000])
            content = build_email(f"e{len(self.emails)}", f"c{self.random.randrange(EMAIL_CLASS_COUNT)}", "received", size_bytes)
            self.emails.append(content)
        connection = self.cluster.open_smtp()
        outcome, text = connection.send_email([self.address], content)[0]
        connection.close()
        self.log.append(f"deliver {b' '.join(content.splitlines()[2:4]).decode()} -> {text}")
        if outcome != "ok" and not text.startswith("550"):
            self.errors.append(self.log[-1])

    def run_step(self) -> None:
        choose = self.random.choice
        if self.random.random() < 0.25:
            self.deliver_email()
            return
        source = choose(["127.0.0.1", "127.0.0.1", SECOND_SOURCE_ADDRESS])
        if source not in self.sessions or not self.sessions[source].is_open:
            try:
                self.sessions[source], self.uids[source] = self.cluster.open_imap(self.address, source_address=source), []
            except OSError:
                return  # The mailbox is deleted.
        if not self.uids[source] or self.random.random() < 0.25:
            self.uids[source] = []
            if self.execute(source, f"SELECT {choose(FOLDERS)}").outcome == "ok":
                lines = self.execute(source, "UID SEARCH ALL").lines
                self.uids[source] = [int(word) for line in lines if line.startswith(b"* SEARCH") for word in line.split()[2:]]
        uids = self.uids[source]
        if not uids or self.random.random() < 0.08:
            self.execute(source, choose([f"CREATE {choose(CUSTOM_FOLDERS)}"] * 4 + [f"DELETE {choose(CUSTOM_FOLDERS)}", f"SUBSCRIBE {choose(FOLDERS)}",
                                        f"RENAME {choose(FOLDERS)} {choose(CUSTOM_FOLDERS)}"]))
            return
        uid = choose(uids[-4:])
        uid_set = choose([uid, uid, uid, f"{uid}:{uids[-1]}", "1:*"])
        deletion = [f"UID STORE {uid_set} +FLAGS (\\Deleted)", choose(["EXPUNGE", f"UID EXPUNGE {uid_set}"])]
        copy = f"UID COPY {uid} {choose(FOLDERS)}"
        for command in choose([deletion, [copy], [copy, *deletion], [f"UID MOVE {uid_set} {choose(FOLDERS)}"], [f"UID MOVE {uid} Trash"],
                               [f"UID STORE {uid_set} {choose(['+FLAGS', '+FLAGS', '-FLAGS', 'FLAGS'])} ({choose(FLAGS)})"],
                               [f"UID FETCH {uid} BODY[]"], [f"UID FETCH {uid_set} ENVELOPE"], [f"UID FETCH {uid} BODY.PEEK[]"]]):
            reply = self.execute(source, command)
            if reply.outcome != "ok":
                return
            contents = [message["content"] for line in reply.lines if (message := parse_fetch(line)) and "content" in message]
            if contents and "PEEK" in command:
                self.execute(source, f"APPEND {choose(FOLDERS)}", contents[0])


class InvariantChecker:
    def __init__(self, cluster: LocalCluster, options: argparse.Namespace) -> None:
        self.cluster, self.options, self.random = cluster, options, random.Random(options.seed)
        self.pool = ThreadPoolExecutor(4)
        self.counts: Counter = Counter()
        self.violation_counts: Counter = Counter()
        self.users: list[User] = []
        self.points: list[tuple[str, float]] = []
        self.operations: list[tuple[str, float, str]] = []
        self.undos: list[tuple[str, float]] = []
        self.span_start_times: dict[str, float] = {}

    def expect(self, condition: object, check: str, user: User | None, detail: object) -> None:
        self.counts[check] += 1
        if not condition:
            self.violation_counts[check] += 1
            print(f"{check}: {user.address if user else ''}: {str(detail)[:900]}", flush=True)
            if user and self.options.verbose:
                print("".join(f"    {line}\n" for line in user.log), flush=True)

    def add_log_line(self, line: str) -> None:
        for user in self.users:
            user.log.append(f"== {line}")

    def create_filter(self) -> str:
        lines = ['require ["fileinto", "imap4flags", "mailbox", "duplicate"];']
        for index in range(EMAIL_CLASS_COUNT):
            block = self.random.choice(ACTIONS)
            if self.options.stateful_filters and self.random.random() < 0.4:
                block = f"if {self.random.choice(STATEFUL_TESTS)} {{ {self.random.choice(ACTIONS)} }} else {{ {block} }}"
            lines.append(f'if header :is "X-Class" "c{index}" {{ {block} }}')
        return "\n".join(lines)

    def read_if_present(self, path: str, default: dict) -> dict:
        """Returns `default` if retention has reclaimed the mailbox that `path` names."""
        try:
            return self.cluster.call_api("GET", path)
        except AdminError as error:
            if error.status != 404 or not self.options.retention_seconds:
                raise
            return default

    def read_state(self, user: User) -> Counter:
        """Counts (EMAILID, folder, flags) through the export API, which shows nothing to a client. Notices are left out."""
        account = self.read_if_present(f"/mailboxes/{user.address}", {"deleted": True})
        state: Counter = Counter()
        for folder in [] if account["deleted"] else account["folders"]:
            page = {"next_page": "" if folder["message_count"] else None}
            while page["next_page"] is not None:
                query = urllib.parse.urlencode({"folder": folder["name"], "page": page["next_page"]})
                page = self.cluster.call_api("GET", f"/mailboxes/{user.address}/messages?{query}")
                state.update((m["email_id"], folder["name"], tuple(sorted(m["flags"]))) for m in page["messages"] if "$UndoNotice" not in m["flags"])
        return state

    def read_changes(self, undo_id: str) -> list[tuple[dict, list]]:
        """Returns for each user the change of the counts of `read_state`, and the folder records."""
        def read_report(user: User) -> tuple[dict, list]:
            report = self.read_if_present(f"/undo/report?id={undo_id}&mailbox={user.address}", {"changes": [], "folders": []})
            delta: Counter = Counter()
            # A restored mailbox also gets records for what it had stored and does not get back.
            is_restored = {"name": "INBOX", "change": "created"} in report["folders"]
            for change in report["changes"]:
                for side, sign in (("to", 1),) if is_restored else (("from", -1), ("to", 1)):
                    if change[f"{side}_folder"] and "$UndoNotice" not in change[f"{side}_flags"]:
                        delta[change["email_id"], change[f"{side}_folder"], tuple(sorted(change[f"{side}_flags"]))] += sign
            return {key: count for key, count in delta.items() if count}, report["folders"]

        return list(self.pool.map(read_report, self.users))

    def replay_undo(self, rewind: dict, repair: dict) -> dict | None:
        """Returns None if the rewind point has expired or the cancelled client has no write."""
        undo_id = ""
        try:
            for step, body in (("rewind", rewind), ("repair", repair), ("replay", {})):
                undo_id = self.cluster.call_api("POST", f"/undo/{step}", body)["id"]
                if error := (status := self.cluster.wait_for_undo(undo_id))["error"]:
                    break
            else:
                return status
        except AdminError as refusal:
            error = refusal.body["error"]
        is_expired = self.may_have_expired(rewind, repair) and any(text in error for text in ("oldest possible", "does not exist", "has been reclaimed"))
        self.expect(is_expired or "matches no IMAP write" in error, "P7 REPLAY_SUCCEEDS", None, error)
        if undo_id:
            self.abort_undo(undo_id)
        return None

    def may_have_expired(self, rewind: dict, repair: dict) -> bool:
        """Returns whether the undo needs history that is older than the retention window, to which a shard's horizon can advance."""
        start_times = dict(self.points)
        oldest_time = min([start_times[rewind["to"]], *(self.span_start_times[undo_id] for undo_id in repair.get("revert_undos", []))])
        return bool(self.options.retention_seconds) and time.monotonic() - oldest_time >= self.options.retention_seconds

    def abort_undo(self, undo_id: str) -> None:
        self.cluster.call_api("POST", "/undo/abort", {})
        self.cluster.wait_for_undo(undo_id)

    def check_preview(self, check: str, rewind: dict, repair: dict, expected: list[dict] | None = None) -> None:
        if status := self.replay_undo(rewind, repair):
            if expected is not None or status["mailboxes_changed"]:
                for index, (delta, folders) in enumerate(self.read_changes(status["id"])):
                    is_equal = delta == expected[index] if expected is not None else not delta and not folders
                    self.expect(is_equal, check, self.users[index], f"{rewind['to']}: {delta} {folders}, expected {expected[index] if expected else {}}")
            else:
                self.expect(True, check, None, "")
            self.abort_undo(status["id"])

    def run_clients(self) -> None:
        def run_steps(user: User) -> None:
            for _ in range(user.random.randrange(self.options.max_step_count)):
                user.run_step()

        list(self.pool.map(run_steps, self.users))
        for user in self.users:
            self.expect(not user.errors, "REP-1 REQUEST_SUCCEEDS", user, user.errors)
            user.errors.clear()

    def create_point(self, sets_filter: bool) -> None:
        start = time.monotonic()
        if sets_filter:
            source = self.create_filter()
            self.points.append((f"filter:{self.cluster.set_filter(source)}", start))
            self.add_log_line(f"{self.points[-1][0]}: {source}")
        else:
            self.points.append((f"snapshot:s{time.monotonic_ns()}", start))
            self.cluster.call_api("POST", "/snapshots", {"name": self.points[-1][0].partition(":")[2]})
            self.add_log_line(self.points[-1][0])

    def run_operations(self) -> None:
        for user in self.random.sample(self.users, 3):
            request = {"folder": self.random.choice(FOLDERS), "older_than": "0s", "mailbox": user.address}
            arguments = ("DELETE", f"/mailboxes/{user.address}") if self.random.random() < 0.3 else ("POST", "/purges", request)
            try:
                self.operations.append((self.cluster.call_api(*arguments)["operation_id"], time.monotonic(), user.address))
                user.log.append(f"== {self.operations[-1][0]}: {arguments}")
            except AdminError as error:
                self.expect(error.status == 404, "ADM-2 OPERATION_SUCCEEDS", user, error)

    def plan_undo(self) -> tuple[int, dict, dict]:
        """Returns the index of the rewind point, the rewind request and the repair request."""
        first_index = max(0, len(self.points) - self.random.choice([1, 1, 3])) if self.options.retention_seconds else 0
        index = self.random.randrange(first_index, len(self.points))
        point, start = self.points[index]
        rewind: dict = {"to": point}
        repair: dict = {"cancel_operations": [name for name, end, _ in self.operations if end > start and self.random.random() < 0.5],
                        "revert_undos": [name for name, end in self.undos if end > start and self.random.random() < 0.2]}
        if self.random.random() < 0.7:
            repair["filter"] = self.create_filter()
        if self.random.random() < 0.25:
            repair["cancel_clients"] = [SECOND_SOURCE_ADDRESS]
        if ("filter" in repair or "cancel_clients" in repair) and self.points[index + 1:] and self.random.random() < 0.4:
            repair["until"] = self.random.choice(self.points[index + 1:])[0]
        if self.random.random() < 0.25:
            rewind["mailboxes"] = [user.address for user in self.users[::2]]
            # The commit refuses to cancel an operation outside the scope.
            excluded_ids = {name for name, _, address in self.operations if address not in rewind["mailboxes"]}
            repair["cancel_operations"] = [name for name in repair["cancel_operations"] if name not in excluded_ids]
        return index, rewind, repair

    def run_undo(self) -> None:
        index, rewind, repair = self.plan_undo()
        if not (status := self.replay_undo(rewind, repair)):
            return
        if is_quiet := self.random.random() < 0.5:
            expected = [delta for delta, _ in self.read_changes(status["id"])]
            self.abort_undo(status["id"])
            if index and ("filter" in repair or "cancel_clients" in repair):
                self.check_preview("RUL-2 EARLIER_POINT_GIVES_SAME_RESULT", {**rewind, "to": self.points[self.random.randrange(index)][0]},
                                   {**repair, "since": rewind["to"]}, expected)
            if not (status := self.replay_undo(rewind, repair)):
                return
        else:
            self.run_clients()
        before = list(self.pool.map(self.read_state, self.users))
        previews = self.read_changes(status["id"])
        self.cluster.call_api("POST", "/undo/commit", {"repair_revision": status["repair_revision"]})
        status = self.cluster.wait_for_undo(status["id"])
        self.expect(status["state"] == "committed", "P7 UNDO_COMPLETES", None, status)
        self.undos.append((status["id"], time.monotonic()))
        self.span_start_times[status["id"]] = min([self.points[index][1], *(self.span_start_times[undo_id] for undo_id in repair["revert_undos"])])
        for user, old_state, new_state, (delta, _) in zip(self.users, before, self.pool.map(self.read_state, self.users), previews):
            user.log.append(f"== {status['id']} quiet={is_quiet} {rewind['to']} covered={user.address in rewind.get('mailboxes', [user.address])} "
                            f"{repair}\n       {delta}")
            new_state.subtract(old_state)
            self.expect({key: count for key, count in new_state.items() if count} == delta, "UND-9 PREVIEW_MATCHES_COMMIT", user, (delta, +new_state))
        self.check_preview("RUL-2 SAME_UNDO_CHANGES_NOTHING", rewind, repair)
        self.check_preview("RUL-2 EMPTY_REPAIR_CHANGES_NOTHING", {"to": self.random.choice(self.points[-6:])[0]}, {})
        self.check_preview("UND-12 REVERT_RESTORES_STATE", rewind, {"revert_undos": [status["id"]]},
                           [{key: -count for key, count in delta.items()} for delta, _ in previews])

    def run_round(self, round_number: int) -> None:
        self.users = [User(self.cluster, f"user{index}@round{round_number}.example", self.options.seed) for index in range(self.options.mailbox_count)]
        self.points, self.operations, self.undos = [], [], []
        self.cluster.create_mailboxes([user.address for user in self.users])
        for index in range(self.options.undos_per_round):
            self.create_point(sets_filter=not index or self.random.random() < 0.5)
            self.run_clients()
            self.run_operations()
            if self.options.retention_seconds:
                self.replace_reclaimed_users()
            self.run_undo()
            if self.options.retention_seconds:
                time.sleep(self.random.choice([0, 0, 0.3, 0.7]) * self.options.retention_seconds)
        for user in self.users:
            for session in user.sessions.values():
                session.close()

    def replace_reclaimed_users(self) -> None:
        """Creates a deleted mailbox again once its address is free."""
        for user in self.users:
            try:
                self.cluster.create_mailboxes([user.address])
            except AdminError as error:
                self.expect(error.status == 409, "STO-4 ADDRESS_IS_FREE_OR_RESERVED", user, error)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--base-port", type=int, default=21000)
    parser.add_argument("--seconds", type=float, default=120, help="no round starts after this time")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--mailbox-count", type=int, default=40)
    parser.add_argument("--max-step-count", type=int, default=12, help="client steps per mailbox between two undos")
    parser.add_argument("--undos-per-round", type=int, default=6)
    parser.add_argument("--retention-seconds", type=int)
    parser.add_argument("--stateful-filters", action="store_true", help="the filters test `duplicate` and `mailboxexists`")
    parser.add_argument("--verbose", action="store_true", help="print the mailbox's requests after each violation")
    options = parser.parse_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    cluster_options = ("--retention", f"{options.retention_seconds}s") if options.retention_seconds else ()
    with LocalCluster(options.base_port, cluster_options, storage_node_count=1, shard_count=2) as cluster:
        checker, deadline, round_number = InvariantChecker(cluster, options), time.monotonic() + options.seconds, 0
        while time.monotonic() < deadline:
            round_number += 1
            checker.run_round(round_number)
        errors = [line for line in (cluster.directory / "logs" / "storage1.log").read_text().splitlines() if " ERROR " in line[:60]]
        checker.expect(not errors, "STO-1 NO_INTERNAL_ERROR", None, errors)
    print(f"comparisons: {dict(checker.counts)}\nviolations: {dict(checker.violation_counts)}")
    return 1 if checker.violation_counts else 0


if __name__ == "__main__":
    sys.exit(main())
