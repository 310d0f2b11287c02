#!/usr/bin/env python3
"""After a repair adds or removes a site filter's copy, the user's writes to a refused forward apply to the wrong message (relay-3; P1, RUL-3).

Trigger:  the relay refuses a forward without a copy, so the email goes to INBOX. The user reads it, and deletes it (scenario `delete`),
          flags it (`flag`) or moves it to Trash (`trash`). A repair then adds `fileinto :copy "Archive"` to the site filter.
          In scenario `removed-copy`, the user deletes the INBOX message, and the repair removes that action.
Expected: INBOX stays as the user left it.
Got:      INBOX has the email again, unread and without flags. The user's writes apply to the copy in Archive.
Control:  the user's script is `keep`, so the delivery itself creates the INBOX message.
"""

import contextlib
import sys

sys.dont_write_bytecode = True
from local_cluster import LocalCluster, run_reproduction
from outbox_support import activate_script, commit_undo, create_rewind_point, deliver_email, start_cluster_with_relay, wait_for_empty_outbox

ADDRESS = "ann@example.com"
COPYING_FILTER = 'require ["fileinto", "copy"]; fileinto :copy "Archive";'
DELETION = ("STORE 1 +FLAGS (\\Deleted)", "EXPUNGE")
COMMANDS_BY_SCENARIO = {"delete": DELETION, "flag": ("STORE 1 +FLAGS (\\Flagged)",), "trash": ("MOVE 1 Trash",), "removed-copy": DELETION}


def list_flags(cluster: LocalCluster) -> dict[str, list[list[str]]]:
    with contextlib.closing(cluster.open_imap(ADDRESS)) as session:
        return {folder: [message["flags"] for message in session.list_messages(folder) if "$UndoNotice" not in message["flags"]]
                for folder in ("INBOX", "Archive", "Trash")}


def reproduce_bug(options) -> str | None:
    old_filter, new_filter = (COPYING_FILTER, "keep;") if options.scenario == "removed-copy" else ("keep;", COPYING_FILTER)
    with start_cluster_with_relay(options.base_port) as (cluster, relay):
        relay.choose_reply = lambda recipient, content: "550 5.1.1 No such user"
        cluster.create_mailboxes([ADDRESS])
        cluster.set_filter(old_filter)
        activate_script(cluster, ADDRESS, "keep;" if options.control else 'redirect "ann@other.example";')
        rewind_point = create_rewind_point(cluster)
        deliver_email(cluster, ADDRESS, "invoice")
        wait_for_empty_outbox(cluster)
        with contextlib.closing(cluster.open_imap(ADDRESS)) as session:
            for command in ("SELECT INBOX", "FETCH 1 BODY[]", *COMMANDS_BY_SCENARIO[options.scenario]):
                session.require_ok(command)
        before = list_flags(cluster)
        commit_undo(cluster, to=rewind_point, filter=new_filter)
        after = list_flags(cluster)
    return None if after["INBOX"] == before["INBOX"] else f"the messages' flags were {before} before the undo, and are {after} after it"


if __name__ == "__main__":
    run_reproduction(__doc__, reproduce_bug, tuple(COMMANDS_BY_SCENARIO))
