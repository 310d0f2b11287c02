#!/usr/bin/env python3
r"""One expunge in another session leaves a large COPY by sequence number half done, and closes its connection.

Trigger: no undo and no fault. A session sends COPY 1:* Archive for 131,072 messages. Once its first page has applied,
another session expunges the last message. The control expunges the message after the COPY has completed.
Expected: OK with every existing message copied, or NO with nothing copied (RFC 9051 6.4.7, RFC 2180 4.4).
Got: BYE, with all pages but the last copied. The client's retry duplicates those messages.
"""

import sys

sys.dont_write_bytecode = True
from harness import Cluster, ImapClient, SetupError, build_email, run_script, wait_for_copy_pages

ADDRESS = "user@example.com"
DOUBLING_COUNT = 17
MESSAGE_COUNT = 1 << DOUBLING_COUNT


def count_messages(session: ImapClient, folder: str) -> int:
    return int(session.require_ok(f"STATUS {folder} (MESSAGES)").find_all(rb"MESSAGES (\d+)")[0])


def check_behaviour(cluster: Cluster, control: bool) -> str | None:
    cluster.create_mailboxes(ADDRESS)
    other_session = cluster.open_session(ADDRESS)
    other_session.append_email("INBOX", build_email("message"))
    other_session.require_ok("SELECT INBOX")
    for _ in range(DOUBLING_COUNT):
        other_session.require_ok("COPY 1:* INBOX")
    other_session.require_ok(rf"UID STORE {MESSAGE_COUNT} +FLAGS.SILENT (\Deleted)")
    session = cluster.open_session(ADDRESS)
    session.require_ok("SELECT INBOX")

    session.require_ok("COPY 1:501 Drafts")  # It waits until the stage of the previous COPY is folded.
    [tag] = session.send_commands("COPY 1:* Archive")
    wait_for_copy_pages()
    while control and count_messages(other_session, "Archive") < MESSAGE_COUNT:
        pass
    other_session.require_ok("EXPUNGE")
    reply = session.read_reply(tag)
    copy_count = count_messages(other_session, "Archive")
    print(f"COPY 1:* Archive -> {reply.status} {reply.text[:60]} {reply.untagged[-1:]}; Archive has {copy_count} messages")
    if not control and copy_count == MESSAGE_COUNT:
        raise SetupError("the COPY completed before the EXPUNGE")
    if (reply.status == "OK" and copy_count >= MESSAGE_COUNT - 1) or (reply.status == "NO" and copy_count == 0):
        return None
    session = cluster.open_session(ADDRESS)
    session.require_ok("SELECT INBOX")
    session.require_ok("COPY 1:* Archive")
    return (f"the COPY ended with {reply.status} after {copy_count} of {MESSAGE_COUNT} messages; "
            f"after one retry Archive has {count_messages(session, 'Archive')}")


run_script(check_behaviour, 25200)
