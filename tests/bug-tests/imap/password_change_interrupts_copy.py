#!/usr/bin/env python3
"""A password change leaves a large COPY half done.

Trigger: no undo and no fault. A session sends COPY 1:* Archive for 131,072 messages. Once its first page has applied, the
operator sets the mailbox's password. The control sets it after the COPY has completed.
Expected: Archive has every message or none (RFC 9051 6.4.7; docs/reference/protocols.md: a COPY "stays partial only after a longer
outage or if its front-end dies").
Got: BYE, with the first pages copied. The client's retry duplicates those messages.
"""

import json
import sys
import urllib.request

sys.dont_write_bytecode = True
from harness import HOST, PASSWORD, Cluster, ImapClient, SetupError, build_email, run_script, wait_for_copy_pages

ADDRESS = "user@example.com"
DOUBLING_COUNT = 17
MESSAGE_COUNT = 1 << DOUBLING_COUNT


def count_messages(session: ImapClient, folder: str) -> int:
    return int(session.require_ok(f"STATUS {folder} (MESSAGES)").find_all(rb"MESSAGES (\d+)")[0])


def set_password(cluster: Cluster) -> None:
    port = next(node["admin_port"] for node in cluster.nodes if node["role"] == "storage")
    token = (cluster.cluster_directory / "admin.token").read_text().strip()
    request = urllib.request.Request(
        f"http://{HOST}:{port}/api/v1/mailboxes/{ADDRESS}", json.dumps({"password": "{PLAIN}" + PASSWORD}).encode(),
        {"Authorization": f"Bearer {token}"}, method="PATCH")
    urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=60).close()


def check_behaviour(cluster: Cluster, control: bool) -> str | None:
    cluster.create_mailboxes(ADDRESS)
    set_password(cluster)  # The first request is slower than the COPY.
    session = cluster.open_session(ADDRESS)
    session.append_email("INBOX", build_email("message"))
    session.require_ok("SELECT INBOX")
    for _ in range(DOUBLING_COUNT):
        session.require_ok("COPY 1:* INBOX")
    other_session = cluster.open_session(ADDRESS)

    session.require_ok("COPY 1:501 Drafts")  # It waits until the stage of the previous COPY is folded.
    copy_tag, status_tag = session.send_commands("COPY 1:* Archive", "STATUS Archive (MESSAGES)")
    wait_for_copy_pages()
    while control and count_messages(other_session, "Archive") < MESSAGE_COUNT:
        pass
    set_password(cluster)
    reply = session.read_reply(copy_tag)
    if not control and session.read_reply(status_tag).status == "OK":
        raise SetupError("the COPY completed before the password changed")
    copy_count = count_messages(cluster.open_session(ADDRESS), "Archive")
    print(f"COPY 1:* Archive -> {reply.status} {reply.untagged[-1:]}; Archive has {copy_count} messages")
    if copy_count in (0, MESSAGE_COUNT):
        return None
    return f"the COPY ended with {reply.status} after {copy_count} of {MESSAGE_COUNT} messages"


run_script(check_behaviour, 25200)
