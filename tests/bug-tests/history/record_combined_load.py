#!/usr/bin/env python3
"""Runs deliveries, users' scripts, restores, imports, staged undos and the backup beside disk faults and recoveries, and checks the record.

Each mailbox has one sequential client, so its expected contents are exact. A round sets a faulty filter, lets an intruder delete mail and
activate a script, and then repairs both in stages. After each round, every mailbox is compared with its model. At the end, so is a
cluster that is restored from the backup. Each storage node has its own ext4 image in a private mount namespace, which needs root.
`--control` leaves the faults out. The model has no expiry, so a `storage.retention` below the run's length gives false violations.
"""

from __future__ import annotations

import argparse
import base64
import collections
import contextlib
import http.client
import json
import random
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from pathlib import Path

sys.dont_write_bytecode = True
from local_cluster import PASSWORD, AdminError, Connection, build_email, format_number_set, parse_fetch, wait_until
from record_support import (DiskCluster, EmptyCluster, LoggedCluster, RelayServer, create_backup_settings, enter_mount_namespace, force_recovery,
                            get_data_directory, get_status, invert_bytes, log_progress, run_checked, wait_until_listening)

FAULT_KINDS = ("kill", "pause", "power_one", "power_all", "resume", "full_one", "full_all", "damage", "empty_one", "force_recover")
FAULTY_FILTER = ('require "fileinto"; if header :is "X-Class" "discarded" { discard; } '
                 'elsif header :is "X-Class" "junked" { fileinto "Junk"; }')
INTRUDER_ADDRESS = "127.0.0.2"
GAP_OMISSION_PATTERN = re.compile(r"shards \{([\d, ]+)\} were recovered or restored at [^;]+; repair those with a new undo")
BULK_EMAIL_COUNT, BULK_DOUBLING_COUNT = 40, 6


def build_script(folder: str, is_intruder: bool = False) -> str:
    return ('require ["fileinto", "mailbox", "copy"]; if header :is "X-Rule" "forward" { redirect :copy "copy@remote.example"; } '
            'if header :is "X-Rule" "drop" { discard; } '
            f'if header :is "X-Rule" "file" {{ fileinto :create "{folder}"; }} '
            + ('if header :is "X-Class" "intercepted" { discard; }' if is_intruder else ""))


class Run:
    def __init__(self, options, cluster: LoggedCluster, relay: RelayServer) -> None:
        self.options, self.cluster, self.relay = options, cluster, relay
        self.record_file = open(options.output_directory / "record.jsonl", "w", buffering=1)
        self.violations: list[str] = []
        self.is_loading, self.is_intruding, self.is_quiet = threading.Event(), threading.Event(), threading.Event()
        self.is_stopping = False
        self.fault_lock = threading.Lock()
        self.clients: list[MailboxClient] = []
        self.request_count = 0
        self.is_filter_faulty = False
        self.undo_intervals: list[tuple[float, float]] = []
        self.lossy_recoveries: list[tuple[float, float, set[str]]] = []

    def had_lossy_recovery(self, undo_index: int, shard: int) -> bool:
        """Returns whether that undo may have been open at a lossy gap of `shard`. It then forwards no earlier mail, and can report an omission."""
        undo_start, undo_end = self.undo_intervals[undo_index]
        return any(start < undo_end and undo_start < end and str(shard) in groups for start, end, groups in self.lossy_recoveries)

    def record_event(self, **event: object) -> None:
        self.request_count += 1
        self.record_file.write(json.dumps({"time": round(time.time(), 3), **event}) + "\n")

    def report_violation(self, text: str) -> None:
        log_progress(f"VIOLATION {text}")
        self.violations.append(text)

    def wait_for_clients(self) -> None:
        for client in self.clients:
            with client.lock:
                pass


class MailboxClient:
    """`expected` maps a subject to its folder and keywords after the round's undo, and `removed` does so for expunged mail."""

    def __init__(self, run: Run, address: str, seed: int) -> None:
        self.run, self.address, self.random = run, address, random.Random(seed)
        self.lock = threading.Lock()
        self.expected: dict[str, tuple[str, set]] = {}
        self.removed: dict[str, tuple[str, set]] = {}
        self.contents: dict[str, bytes] = {}
        self.email_ids: dict[str, str] = {}
        self.subjects_by_uid: dict[tuple, str] = {}
        self.forwarded: set[str] = set()
        self.undo_indexes_by_late_forward: dict[str, int] = {}
        self.junk_view: tuple[int, dict[int, str]] = (0, {})
        self.sessions: dict = {}
        self.smtp = None
        self.rule_folder = ""
        self.count = 0
        self.import_ids: list[str] = []

    def create_name(self, prefix: str) -> str:
        self.count += 1
        return f"{prefix}-{self.address.split('@')[0]}-{self.count}"

    def repeat_until_done(self, action):
        def try_action():
            try:
                return [action()]
            except OSError:
                for session in self.sessions.values():
                    session.close()
                self.sessions.clear()
                return None

        return wait_until(try_action, 300, f"a request of {self.address}", 0.2)[0]

    def execute_command(self, command: str, source_address: str | None = None):
        if source_address not in self.sessions:
            self.sessions[source_address] = self.run.cluster.open_imap(self.address, f"frontend{self.random.randint(1, 2)}", source_address)
        reply = self.sessions[source_address].execute(command)
        self.run.record_event(mailbox=self.address, source=source_address, command=command, outcome=reply.outcome, text=reply.text)
        if reply.outcome == "refused" and not re.search("UNAVAILABLE|NONEXISTENT", reply.text):
            self.run.report_violation(f"{self.address}: {command}: {reply.text}")
        if reply.outcome != "ok" and "NONEXISTENT" not in reply.text:
            raise ConnectionError(reply.text)
        return reply

    def select_folder(self, folder: str, source_address: str | None = None) -> int:
        match = re.search(rb"UIDVALIDITY (\d+)", b"".join(self.execute_command(f"SELECT {folder}", source_address).lines))
        return int(match[1]) if match else 0

    def find_uids(self, folder: str, subject: str, source_address: str | None = None) -> list[int]:
        if not self.select_folder(folder, source_address):
            return []
        lines = self.execute_command(f'UID SEARCH HEADER Message-ID "<{subject}@"', source_address).lines
        return [int(uid) for line in lines if line.startswith(b"* SEARCH") for uid in line.split()[2:]]

    def deliver_email(self) -> None:
        email_class = self.random.choice(("plain", "plain", "discarded", "junked", "intercepted", "victim"))
        rule = self.random.choice(("none", "file", "forward", "drop")) if email_class not in ("victim", "intercepted") else "none"
        rule = "none" if (email_class, rule) == ("junked", "drop") else rule
        subject = self.create_name(email_class)
        size_bytes = self.random.choice((0, 0, 0, 3000, 9000, 9000, 9000, 250_000))
        content = f"Received: by mta.example id {subject}\r\nX-Rule: {rule}\r\n".encode() + build_email(subject, email_class, size_bytes=size_bytes)

        def send_email() -> str:
            if not self.smtp or not self.smtp.is_open:
                self.smtp = self.run.cluster.open_smtp(f"frontend{self.random.randint(1, 2)}", "lmtp")
            outcome, reply = self.smtp.send_email([self.address], content)[0]
            self.run.record_event(mailbox=self.address, deliver=subject, rule=rule, outcome=outcome, text=reply)
            if reply.startswith("5") and not reply.startswith(("554 5.5.1", "503")):
                self.run.report_violation(f"SMT-1 {subject}: {reply}")
            if outcome != "ok":
                self.smtp.close()
                raise ConnectionError(reply)
            return reply

        was_filter_faulty, undo_index = self.run.is_filter_faulty, len(self.run.undo_intervals)
        if match := re.search(r"\bM[0-9a-f]+(_[0-9a-f]+)?\b", self.repeat_until_done(send_email)):
            self.email_ids[subject] = match[0]
        self.contents[subject] = content
        if rule != "drop":
            self.expected[subject] = (self.rule_folder if rule == "file" else "INBOX", set())
        if rule == "forward":
            self.forwarded.add(subject)
            if was_filter_faulty and email_class in ("discarded", "junked"):
                self.undo_indexes_by_late_forward[subject] = undo_index

    def activate_script(self, source: str, name: str, source_address: str | None = None) -> None:
        def send_commands() -> None:
            with contextlib.closing(Connection(self.run.cluster.ports["frontend1"]["managesieve"], source_address)) as connection:
                credentials = base64.b64encode(f"\0{self.address}\0{PASSWORD}".encode()).decode()
                for command in ("", f'AUTHENTICATE "PLAIN" "{credentials}"\r\n', f'PUTSCRIPT "{name}" {{{len(source)}+}}\r\n{source}\r\n',
                                f'SETACTIVE "{name}"\r\n'):
                    connection.socket.sendall(command.encode())
                    while not (line := connection.read_line()).startswith((b"OK", b"NO", b"BYE")):
                        pass
                    self.run.record_event(mailbox=self.address, source=source_address, command=command, text=line.decode())
                    if not line.startswith(b"OK"):
                        time.sleep(2)
                        raise ConnectionError(line)

        self.repeat_until_done(send_commands)

    def change_script(self) -> None:
        self.rule_folder = f"Rules{self.random.randint(1, 3)}"
        self.activate_script(build_script(self.rule_folder), "rules")

    def change_message(self) -> None:
        if not (subjects := [subject for subject in self.expected if subject.startswith(("plain", "imported"))]):
            return
        subject = self.random.choice(subjects)
        folder, keywords = self.expected[subject]
        kind, keyword = self.random.choice(("flag", "flag", "move", "expunge")), f"k{self.count % 50}"
        destination = self.random.choice([name for name in ("INBOX", "Archive", "Sent") if name != folder])
        commands = {"flag": [f"UID STORE %d +FLAGS ({keyword})"], "move": [f"UID MOVE %d {destination}"],
                    "expunge": ["UID STORE %d +FLAGS (\\Deleted)", "UID EXPUNGE %d"]}[kind]
        if len(uids := self.repeat_until_done(lambda: self.find_uids(folder, subject))) != 1:
            self.run.report_violation(f"REP-3 {subject} has the UIDs {uids} in {folder}")
            del self.expected[subject]
            return
        self.repeat_until_done(lambda: [self.execute_command(command % uid) for uid in self.find_uids(folder, subject) for command in commands])
        if kind == "flag":
            keywords.add(keyword)
        elif kind == "move":
            self.expected[subject] = (destination, keywords)
        else:
            self.removed[subject] = self.expected.pop(subject)

    def list_junk(self) -> None:
        def read_view():
            uid_validity = self.select_folder("Junk")
            messages = map(parse_fetch, self.execute_command("UID FETCH 1:* (BODY.PEEK[HEADER.FIELDS (Subject)])").lines)
            return uid_validity, {message["uid"]: message["subject"] for message in messages if message and "subject" in message}

        if (view := self.repeat_until_done(read_view))[1]:
            self.junk_view = view

    def flag_stale_range(self) -> None:
        """A new session writes to UIDs of Junk that an undo may have retired."""
        uid_validity, subjects_by_uid = self.junk_view
        uids, keyword = sorted(subjects_by_uid)[-self.random.randint(1, 5):], f"stale{self.count % 50}"
        if not uids or any(keyword in self.expected[subjects_by_uid[uid]][1] for uid in uids):
            return
        is_sent = False

        def store_flags() -> bool:
            nonlocal is_sent
            if session := self.sessions.pop(None, None):
                session.close()
            if self.select_folder("Junk") != uid_validity:
                return False
            is_sent = True
            return bool(self.execute_command(f"UID STORE {format_number_set(uids)} +FLAGS ({keyword})"))

        if (is_applied := self.repeat_until_done(store_flags)) or is_sent:
            for uid in uids:
                self.expected[subjects_by_uid[uid]][1].add(keyword if is_applied else f"?{keyword}")

    def restore_mail(self) -> None:
        operation = self.run.cluster.call_api("POST", f"/mailboxes/{self.address}/restores", {})
        while operation["running"]:
            operation = self.run.cluster.call_api("GET", f"/operations/{operation['operation_id']}?wait_ms=5000")
        self.run.record_event(mailbox=self.address, restore=operation)
        if operation["error"]:
            self.run.report_violation(f"RST-4 {operation}")
        self.expected |= self.removed
        self.removed.clear()

    def import_mail(self, is_cancelled: bool) -> None:
        operation_id = self.run.cluster.call_api("POST", f"/mailboxes/{self.address}/imports", {})["operation_id"]
        for _ in range(3):
            subject = self.create_name("revoked" if is_cancelled else "imported")
            content = build_email(subject, size_bytes=self.random.choice((0, 9000, 250_000)))

            def send_request() -> None:
                port = self.run.cluster.ports[self.random.choice(self.run.cluster.storage_nodes)]["admin"]
                with contextlib.closing(http.client.HTTPConnection("127.0.0.1", port, timeout=30)) as connection:
                    connection.request("POST", f"/api/v1/mailboxes/{self.address}/messages?folder=Archive&operation_id={operation_id}"
                                       f"&source_id={subject}", content, {"Authorization": f"Bearer {self.run.cluster.token}"})
                    try:
                        response = connection.getresponse()
                        text = response.read().decode()
                    except http.client.HTTPException as error:
                        raise ConnectionError from error
                    self.run.record_event(mailbox=self.address, imported=subject, status=response.status, text=text)
                    if response.status not in (200, 503):
                        self.run.report_violation(f"import of {subject}: {response.status} {text}")
                    if response.status != 200:
                        raise ConnectionError(text)

            self.repeat_until_done(send_request)
            if not is_cancelled:
                self.contents[subject], self.expected[subject] = content, ("Archive", set())
        if is_cancelled:
            self.import_ids.append(operation_id)

    def create_bulk_mail(self) -> None:
        """Fills Drafts with 40 emails of 64 messages each, so that moving them back needs a staged cutover."""
        with contextlib.closing(self.run.cluster.open_imap(self.address)) as session:
            for index in range(BULK_EMAIL_COUNT):
                session.require_ok("APPEND Drafts", build_email(f"bulk{index}"))
            session.require_ok("SELECT Drafts")
            for _ in range(BULK_DOUBLING_COUNT):
                session.require_ok("COPY 1:* Drafts")

    def move_bulk_mail(self) -> None:
        self.repeat_until_done(lambda: (self.select_folder("Drafts", INTRUDER_ADDRESS),
                                        self.execute_command("UID MOVE 1:* Trash", INTRUDER_ADDRESS)))

    def run_intruder(self) -> None:
        subjects = [subject for subject in self.expected if subject.startswith("victim")]
        choice = self.random.random()
        if choice < 0.1:
            self.import_mail(True)
        elif choice < 0.4 or not subjects:
            self.activate_script(build_script(self.rule_folder, True), "intruder", INTRUDER_ADDRESS)
        else:
            subject = self.random.choice(subjects)
            self.repeat_until_done(lambda: [self.execute_command(command % uid, INTRUDER_ADDRESS)
                                            for uid in self.find_uids("INBOX", subject, INTRUDER_ADDRESS)
                                            for command in ("UID STORE %d +FLAGS (\\Deleted)", "UID EXPUNGE %d")])

    def run_requests(self) -> None:
        actions = {self.deliver_email: 40, self.change_message: 30, self.change_script: 2, self.list_junk: 3, self.flag_stale_range: 6,
                   self.restore_mail: 2, lambda: self.import_mail(False): 1}
        while not self.run.is_stopping:
            with self.lock:
                if self.run.is_loading.is_set() and not self.run.is_quiet.is_set():
                    try:
                        if self.run.is_intruding.is_set() and self.random.random() < 0.15:
                            self.run_intruder()
                        else:
                            self.random.choices(list(actions), list(actions.values()))[0]()
                    except (TimeoutError, AdminError) as error:
                        self.run.report_violation(f"{self.address}: {error!r}")
            time.sleep(0.06)

    def check_mailbox(self, cluster: LoggedCluster, label: str) -> None:
        found, notices = collections.defaultdict(list), collections.Counter()
        with contextlib.closing(cluster.open_imap(self.address)) as session:
            for line in session.require_ok('LIST "" *').lines:
                folder = line.decode().rsplit('"/" ', 1)[1].strip().strip('"')
                uid_validity = re.search(rb"UIDVALIDITY (\d+)", b"".join(session.require_ok(f"EXAMINE {folder}").lines))[1]
                for message in filter(None, map(parse_fetch, session.require_ok("UID FETCH 1:* (FLAGS EMAILID BODY.PEEK[])").lines)):
                    subject = message.get("subject", "")
                    if self.subjects_by_uid.setdefault((folder, uid_validity, message["uid"]), subject) != subject:
                        self.run.report_violation(f"{label} IMP-5 {subject} reuses UID {message['uid']}")
                    if "$UndoNotice" in message["flags"]:
                        notices[subject] += 1
                        continue
                    found[subject].append((folder, set(message["flags"])))
                    if self.email_ids.setdefault(subject, message["email_id"]) != message["email_id"]:
                        self.run.report_violation(f"{label} P3 {subject} has {message['email_id']}, not {self.email_ids[subject]}")
                    if not message["content"].endswith(self.contents.get(subject, b"")):
                        self.run.report_violation(f"{label} STO-1 {subject} has other bytes")
        differences = []
        for subject in (f"bulk{index}" for index in range(BULK_EMAIL_COUNT) if "bulk" in self.address):
            if (messages := found.pop(subject, [])) != [("Drafts", set())] * 2 ** BULK_DOUBLING_COUNT:
                differences.append(f"{subject}: {collections.Counter(map(str, messages))}")
        for subject in found.keys() | self.expected.keys():
            folder, keywords = self.expected.get(subject, ("", set()))
            optional = {keyword[1:] for keyword in keywords if keyword[0] == "?"}
            if [(name, flags - optional) for name, flags in found[subject]] != [(folder, {k for k in keywords if k[0] != "?"} - optional)]:
                differences.append(f"{subject}: expected {self.expected.get(subject)}, got {found[subject]}")
        differences += [f"{count} times {subject}" for subject, count in notices.items() if count > 1]
        names = [script["name"] for script in cluster.call_api("GET", f"/mailboxes/{self.address}/scripts")["scripts"]]
        if differences or names != ["rules"]:
            self.run.report_violation(f"{label} {self.address}: scripts {names}, {len(differences)} differences: {sorted(differences)[:6]}")


def inject_fault(run: Run, kind: str, generator: random.Random) -> None:
    cluster = run.cluster
    nodes = generator.sample(cluster.storage_nodes, 3)
    log_progress(f"fault {kind} {nodes}")
    run.record_event(fault=kind, nodes=nodes)
    if kind == "pause":
        cluster.signal_node(nodes[0], signal.SIGSTOP)
        time.sleep(generator.uniform(1, 6))
        cluster.signal_node(nodes[0], signal.SIGCONT)
    elif kind in ("kill", "power_one", "empty_one"):
        (cluster.cut_power if kind == "power_one" else cluster.kill_nodes)(nodes[0])
        if kind == "empty_one":
            cluster.mount_disk(nodes[0], True)
        cluster.start_node(nodes[0])
    elif kind in ("power_all", "resume"):
        cluster.cut_power(*nodes)
        for name in nodes[:2]:
            cluster.start_node(name)
        if kind == "resume":
            wait_until_listening(cluster, *nodes[:2])
            time.sleep(2)
            result = cluster.run_command("cluster", "resume")
            log_progress(f"resume: {result.returncode} {result.stderr[:300]}")
            time.sleep(2)
        cluster.start_node(nodes[2])
    elif kind in ("full_one", "full_all"):
        fillers = [get_data_directory(cluster, name) / "filler" for name in (nodes if kind == "full_all" else nodes[:1])]
        for filler in fillers:
            free_bytes = generator.choice((0, 0, 100 << 20, 200 << 20, 400 << 20))
            subprocess.run(["fallocate", "-l", str(shutil.disk_usage(filler.parent).free - free_bytes), filler], capture_output=True)
        time.sleep(generator.uniform(4, 10))
        for filler in fillers:
            filler.unlink()
    elif kind == "damage":
        with contextlib.suppress(FileNotFoundError, IndexError):
            suffix = generator.choice(("segment", "sst", "wal"))
            path = generator.choice([path for path in get_data_directory(cluster, "storage1").rglob(f"*.{suffix}") if path.stat().st_size > 200])
            invert_bytes(path, generator.randrange(path.stat().st_size - 64))
            log_progress(f"damaged {path}")
    elif kind == "force_recover":
        run.is_quiet.set()
        run.wait_for_clients()
        time.sleep(1.5)
        lost_nodes = ["storage1", generator.choice(("storage2", "storage3"))]
        cluster.kill_nodes(*lost_nodes)
        for name in lost_nodes:
            cluster.mount_disk(name, True)
            cluster.start_node(name)
        run.is_quiet.clear()
        wait_until_listening(cluster, *lost_nodes)
        time.sleep(3)
        start_time = time.monotonic()
        groups = {str(group["group"]) for group in force_recovery(cluster)["groups"] if group["lossy"]}
        run.lossy_recoveries.append((start_time, time.monotonic(), groups))
    time.sleep(1)
    try:
        cluster.wait_until_healthy(120)
    except TimeoutError:
        raise TimeoutError(f"REP-1 after {kind}: {get_status(cluster)['problems']}") from None


def inject_faults(run: Run) -> None:
    generator = random.Random(run.options.seed)
    while not run.is_stopping:
        time.sleep(generator.uniform(1, 4))
        with run.fault_lock:
            if run.is_loading.is_set() and not run.options.control:
                try:
                    inject_fault(run, generator.choice(run.options.faults.split(",")), generator)
                except Exception as error:
                    run.report_violation(repr(error))
                    return


def run_round(run: Run, number: int) -> None:
    cluster = run.cluster
    shortened_shards: set[int] = set()

    def run_step(step: str, **body: object) -> dict:
        cluster.call_api("POST", f"/undo/{step}?id={undo_id}", body)
        status = cluster.wait_for_undo(undo_id)
        log_progress(f"{undo_id} {step}: {status['state']}, {status['changes']} changes, error {status['error']}")
        if status["error"] == status["omission"] and (match := GAP_OMISSION_PATTERN.fullmatch(status["error"] or "")):
            shortened_shards.update(map(int, match[1].split(", ")))
            status["error"] = None
        if status["error"] or (status["verification"] or {}).get("state") == "failed":
            run.report_violation(f"P7 {step}: {status['error']} {status['verification']} {status['failed_mailboxes']}")
        return status

    cluster.call_api("POST", "/snapshots", {"name": f"round{number}"})
    cluster.set_filter(FAULTY_FILTER)
    run.is_filter_faulty = True
    run.clients[0].activate_script(build_script(run.clients[0].rule_folder, True), "intruder", INTRUDER_ADDRESS)
    run.clients[-1].move_bulk_mail()
    run.is_intruding.set()
    run.is_loading.set()
    time.sleep(15)
    run.is_intruding.clear()
    run.wait_for_clients()
    cluster.set_filter(f"keep; # {number}")
    run.is_filter_faulty = False
    import_ids = [client.import_ids.pop() for client in run.clients for _ in list(client.import_ids)]
    start_time = time.monotonic()
    undo_id = cluster.call_api("POST", "/undo/rewind", {"to": f"snapshot:round{number}"})["id"]
    cluster.wait_for_undo(undo_id)
    revision = run_step("repair", filter="keep;", cancel_clients=[INTRUDER_ADDRESS], cancel_operations=import_ids)["repair_revision"]
    run_step("replay")
    for body in ({"stage": {"percent": 30}}, {"stage": {"percent": 70}}, {}):
        time.sleep(3)
        run_step("commit", repair_revision=revision, **body)
    run.undo_intervals.append((start_time, time.monotonic()))
    run_step("verify")
    time.sleep(3)
    run.is_loading.clear()
    with run.fault_lock:
        if unexpected_shards := [shard for shard in shortened_shards if not run.had_lossy_recovery(number - 1, shard)]:
            run.report_violation(f"P7 {undo_id} reports an omission on the shards {unexpected_shards}, which had no lossy recovery")
        run.wait_for_clients()
        for client in run.clients:
            wait_until(lambda: check_if_available(client, cluster, f"round {number}"), 60, "a complete read")
    log_progress(f"round {number} checked after {run.request_count} requests")


def check_if_available(client: MailboxClient, cluster: LoggedCluster, label: str) -> bool:
    try:
        client.check_mailbox(cluster, label)
    except (OSError, RuntimeError) as error:
        log_progress(f"read of {client.address}: {error}")
        time.sleep(2)
        return False
    return True


def check_forwards(run: Run) -> None:
    wait_until(lambda: get_status(run.cluster)["outbox_entries"] == 0, 60, "an empty outbox")
    forwards = collections.defaultdict(list)
    for _, content, time_seconds in run.relay.accepted:
        forwards[re.search(rb"^Subject: (\S+)", content, re.M)[1].decode()].append((content, time_seconds))
    for client in run.clients:
        shard = run.cluster.call_api("GET", f"/mailboxes/{client.address}")["shard"]
        for subject in client.forwarded:
            undo_index = client.undo_indexes_by_late_forward.get(subject)
            if not forwards[subject] and undo_index is not None and run.had_lossy_recovery(undo_index, shard):
                log_progress(f"{subject} has no late forward, because its undo was open at a lossy gap")
                continue
            if not forwards[subject] or not all(content.endswith(client.contents[subject]) for content, _ in forwards[subject]):
                run.report_violation(f"USR-3 {subject} was forwarded {len(forwards[subject])} times, or with other bytes")
    repeats = {subject: [time.strftime("%H:%M:%S", time.localtime(t)) for _, t in items] for subject, items in forwards.items() if len(items) > 1}
    log_progress(f"{len(forwards)} forwards; repeated, which a lost answer permits: {repeats}")


def run_load(options) -> list[str]:
    with create_backup_settings() as backup_settings, RelayServer(options.base_port + 190) as relay:
        backup_settings += tuple(f"--set={setting}" for setting in options.set)
        settings = (*backup_settings, f"--set=relay.address=127.0.0.1:{options.base_port + 190}")
        with DiskCluster(options.base_port, settings, options.output_directory / "cluster", shard_count=2) as cluster:
            run = Run(options, cluster, relay)
            addresses = [*(f"user{index}@example.org" for index in range(5)), "bulk@example.org"]
            run.clients = [MailboxClient(run, address, options.seed * 100 + index) for index, address in enumerate(addresses)]
            cluster.create_mailboxes(addresses)
            run.clients[-1].create_bulk_mail()
            for client in run.clients:
                client.change_script()
                threading.Thread(target=client.run_requests, daemon=True).start()
            threading.Thread(target=inject_faults, args=(run,), daemon=True).start()
            deadline, number = time.monotonic() + options.seconds, 0
            while time.monotonic() < deadline and not run.violations:
                run_round(run, number := number + 1)
            run.is_stopping = True
            check_forwards(run)
            run_checked(cluster, "backup", "create", "--max-wait", "90s")
            run_checked(cluster, "backup", "verify")
            log_progress(f"warnings: {get_status(cluster)['warnings']}")
        with EmptyCluster(options.base_port + 50, backup_settings, options.output_directory / "restored", 1, 2) as restored:
            run_checked(restored, "backup", "restore")
            restored.start_frontends()
            restored.wait_until_healthy()
            for client in run.clients:
                wait_until(lambda: check_if_available(client, restored, "BAK-1"), 60, "a complete read of the restored cluster")
        return run.violations


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--output-directory", type=Path, help="gets the record and the logs; default: a new temporary directory")
    parser.add_argument("--base-port", type=int, default=21400)
    parser.add_argument("--control", action="store_true")
    parser.add_argument("--seconds", type=int, default=240)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--faults", default=",".join(FAULT_KINDS))
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE", help="a setting of the nodes")
    options = parser.parse_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    try:
        enter_mount_namespace()
        options.output_directory = options.output_directory or Path(tempfile.mkdtemp(prefix="combined-load-"))
        options.output_directory.mkdir(parents=True, exist_ok=True)
        log_progress(f"writing to {options.output_directory}")
        violations = run_load(options)
    except (Exception, KeyboardInterrupt):
        traceback.print_exc()
        return 2
    print(f"BUG: {len(violations)} violations" if violations else "CORRECT: the record keeps the promises")
    return 1 if violations else 0


sys.exit(main())
