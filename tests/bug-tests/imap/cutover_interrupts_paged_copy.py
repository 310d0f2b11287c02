#!/usr/bin/env python3
"""An undo that removes one surplus message leaves a large COPY partly applied.

Trigger: no fault. A session sends COPY 1:* Archive for 131,072 messages, a spam message and 10 more. The faulty filter has filed
the spam into both INBOX and Junk, and the client has listed both. Once the COPY's first page has applied, the operator commits an
undo that removes the surplus message in INBOX. The control's undo removes the one in Junk.
Expected: Archive has every other message, or none (RFC 9051 6.4.7; docs/reference/protocols.md: a COPY "stays partial only after a longer
outage, if its front-end dies, or if its mailbox is deleted or recovered meanwhile").
Got: BYE, with only the pages before the spam copied. The client's retry duplicates those messages.
"""

import sys
import time
import urllib.request
from pathlib import Path

sys.dont_write_bytecode = True
from harness import HOST, Cluster, ImapClient, SetupError, build_email, run_script, wait_for_copy_pages

ADDRESS = "user@example.com"
DOUBLING_COUNT = 17
LATER_MESSAGE_COUNT = 10
KEPT_MESSAGE_COUNT = (1 << DOUBLING_COUNT) + LATER_MESSAGE_COUNT


def count_messages(session: ImapClient, folder: str) -> int:
    return int(session.require_ok(f"STATUS {folder} (MESSAGES)").find_all(rb"MESSAGES (\d+)")[0])


def write_filter(cluster: Cluster, actions: str) -> Path:
    return cluster.write_file("filter.sieve", f'require "fileinto";\nif header :is "Subject" "spam" {{ {actions}; }}\n')


def start_commit(cluster: Cluster) -> None:
    """Uses the admin API, because the command line can take longer to start than the COPY to complete."""
    port = next(node["admin_port"] for node in cluster.nodes if node["role"] == "storage")
    token = (cluster.cluster_directory / "admin.token").read_text().strip()
    request = urllib.request.Request(
        f"http://{HOST}:{port}/api/v1/undo/commit", b"{}", {"Authorization": f"Bearer {token}"}, method="POST")
    urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=60).close()


def check_behaviour(cluster: Cluster, control: bool) -> str | None:
    cluster.create_mailboxes(ADDRESS)
    session, observer = cluster.open_session(ADDRESS), cluster.open_session(ADDRESS)
    session.append_email("INBOX", build_email("message"))
    session.require_ok("SELECT INBOX")
    for _ in range(DOUBLING_COUNT):
        session.require_ok("COPY 1:* INBOX")
    cluster.run_cli("filter", "set", write_filter(cluster, 'keep; fileinto "Junk"'))
    cluster.run_cli("snapshot", "create", "start")
    cluster.deliver_emails(ADDRESS, *map(build_email, ["spam"] + ["later"] * LATER_MESSAGE_COUNT))
    observer.list_subjects("Junk")
    session.require_ok(f"UID FETCH {1 << DOUBLING_COUNT}:* (FLAGS)")
    cluster.run_cli("undo", "rewind", "--to", "snapshot:start")
    cluster.run_cli("undo", "repair", "--filter", write_filter(cluster, "keep" if control else 'fileinto "Junk"'))
    cluster.run_cli("undo", "replay")
    session.require_ok("NOOP")

    session.require_ok("COPY 1:501 Drafts")  # It waits until the stage of the previous COPY is folded.
    [tag] = session.send_commands("COPY 1:* Archive")
    deadline = time.monotonic() + 60
    wait_for_copy_pages()
    initial_status = observer.require_ok("STATUS INBOX (UIDNEXT)").untagged
    start_commit(cluster)
    while observer.require_ok("STATUS INBOX (UIDNEXT)").untagged == initial_status:
        if time.monotonic() > deadline:
            raise SetupError("INBOX got no notice within 60 s")
    cutover_copy_count = count_messages(observer, "Archive")
    reply = session.read_reply(tag)
    copy_count = count_messages(observer, "Archive")
    print(f"COPY -> {reply.status} {reply.untagged[-1:]}; Archive had {cutover_copy_count} messages at the cutover, and has {copy_count}")
    if cutover_copy_count >= KEPT_MESSAGE_COUNT:
        raise SetupError("the COPY completed before the cutover")
    if 0 < copy_count < KEPT_MESSAGE_COUNT:
        return f"the COPY ended with {reply.status} after {copy_count} of {KEPT_MESSAGE_COUNT} messages"
    return None


run_script(check_behaviour, 25200, heap="2GiB")
