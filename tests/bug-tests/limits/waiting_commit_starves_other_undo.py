#!/usr/bin/env python3
"""A commit that waits keeps the memory of a large mailbox, so another undo of a large mailbox never ends (held-lease).

Trigger: on 256 MiB of heap, each undo changes 65,536 messages. In the scenario `paused`, the first commit is paused while another
mailbox is repaired. In `nested`, a commit of the mailbox overtakes the commit of all, which then waits for it.
Expected: the second undo commits. Got: it waits for memory without a time limit. Control: 16 messages.
"""

import json
import sys
import time

sys.dont_write_bytecode = True
from harness import Cluster, SetupError, run_check, wait_until

FIRST_ADDRESS = "first@example.com"
SECOND_ADDRESS = "second@example.com"
TIMEOUT_SECONDS = 90


def call_undo(cluster, method, path, body=None):
    status, response = cluster.call_admin(method, f"/api/v1/undo{path}", body)
    if status >= 300:
        raise SetupError(f"{method} /undo{path} returned {status}: {response[:300]!r}")
    return json.loads(response)


def wait_for_state(cluster, undo_id, state):
    return wait_until(lambda: call_undo(cluster, "GET", f"?id={undo_id}")["state"] == state, TIMEOUT_SECONDS)


def start_replay(cluster, rewind_options, repair_options):
    undo_id = cluster.run_json("undo", "rewind", "--to", "snapshot:start", *rewind_options)["id"]
    cluster.run_json("undo", "repair", "--id", undo_id, *repair_options)
    call_undo(cluster, "POST", f"/replay?id={undo_id}", {})
    return undo_id


def start_commit(cluster, undo_id):
    revision = call_undo(cluster, "GET", f"?id={undo_id}")["repair_revision"]
    call_undo(cluster, "POST", f"/commit?id={undo_id}", {"repair_revision": revision})


def check(arguments):
    is_nested = arguments.scenario == "nested"
    with Cluster(arguments.base_port, heap="256MiB", shard_count=1, options=("--storage-nodes", 1)) as cluster:
        addresses = [FIRST_ADDRESS] if is_nested else [FIRST_ADDRESS, SECOND_ADDRESS]
        cluster.create_mailboxes(addresses)
        cluster.run_json("snapshot", "create", "start")
        cluster.set_filter('require "imap4flags"; addflag "$Wrong";')
        cluster.send_email(addresses, b"Subject: a\r\n\r\nbody\r\n")
        for address in addresses:
            session = cluster.open_imap(address, source_host="127.0.0.2")
            session.require_ok("SELECT INBOX")
            for _ in range(4 if arguments.control else 16):
                session.require_ok("COPY 1:* INBOX")
        filter_options = ("--filter", cluster.write_file("repair.sieve", "keep;"), "--override-later-filters")
        first_id = start_replay(cluster, () if is_nested else ("--mailbox", FIRST_ADDRESS), filter_options)
        if not wait_for_state(cluster, first_id, "replayed"):
            raise SetupError("the first replay has not ended")
        if not is_nested:
            start_commit(cluster, first_id)
            time.sleep(0.5)
            if not arguments.control:
                call_undo(cluster, "POST", f"/pause?id={first_id}", {})
            time.sleep(5)
        second_id = start_replay(cluster, ("--mailbox", addresses[-1]), ("--cancel-client", "127.0.0.2"))
        if not wait_for_state(cluster, second_id, "replayed"):
            return True, f"the second replay has not ended after {TIMEOUT_SECONDS} s"
        if is_nested:
            start_commit(cluster, first_id)
            time.sleep(0.1)
        start_commit(cluster, second_id)
        if not wait_for_state(cluster, second_id, "committed"):
            return True, f"the second commit has not ended after {TIMEOUT_SECONDS} s"
        if not is_nested and not arguments.control:
            call_undo(cluster, "POST", f"/resume?id={first_id}", {})
        if not wait_for_state(cluster, first_id, "committed"):
            return True, f"the first commit has not ended after {TIMEOUT_SECONDS} s"
        cluster.run_json("undo", "verify", "--id", first_id, timeout=600)
        return False, "both undos are committed, and the verification passes"


run_check(check, 28400, lambda parser: parser.add_argument("--scenario", choices=["paused", "nested"], default="paused"))
