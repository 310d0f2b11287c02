#!/usr/bin/env python3
"""While an undo is open, an email for two users whose slow scripts keep no copy never gets 250 (sender-4; USR-1, reference/reliability).

Trigger:  an undo of another mailbox is open. Two users have scripts that need over 2 s and forward all mail without a copy. The sender makes
          7 attempts with the same bytes, each on an idle cluster. The second user saves the script again after attempt 1.
Expected: an attempt gets 250, because "its retry gets the result".
Got:      each attempt uses up the result of one mailbox, and runs the script of the other again.
Control:  the scripts also keep a copy.
"""

import contextlib
import sys
import time

sys.dont_write_bytecode = True
from local_cluster import build_email, run_reproduction
from outbox_support import activate_script, create_rewind_point, start_cluster_with_relay
from quorum_support import log_progress
from stress_support import wait_for_idle_nodes

ADDRESSES = ["ann@example.org", "bob@example.org"]
OTHER_ADDRESS = "other@example.org"
ATTEMPT_COUNT = 7
RETRY_DELAY_SECONDS = 12
SLOW_RULES = 'require ["variables", "regex"]; set "a" "' + "a" * 4096 + '";' + 'if string :regex "${a}" "a.{0,800}b" {}\n' * 30


def reproduce_bug(options) -> str | None:
    source = SLOW_RULES + 'redirect "home@other.example";' + ("keep;" if options.control else "")
    with start_cluster_with_relay(options.base_port, shard_count=1, heap="1g") as (cluster, relay):
        cluster.create_mailboxes([*ADDRESSES, OTHER_ADDRESS])
        for address in ADDRESSES:
            activate_script(cluster, address, source)
        cluster.wait_for_undo(cluster.call_api("POST", "/undo/rewind", {"to": create_rewind_point(cluster), "mailboxes": [OTHER_ADDRESS]})["id"])
        content = build_email("invoice", identity="received")
        for attempt in range(1, ATTEMPT_COUNT + 1):
            time.sleep(RETRY_DELAY_SECONDS if attempt > 1 else 0)
            wait_for_idle_nodes(cluster, 120)
            if attempt == 2:
                activate_script(cluster, ADDRESSES[1], source + "\n# edited\n")
            with contextlib.closing(cluster.open_smtp()) as connection:
                outcome, reply = connection.send_email(ADDRESSES, content)[0]
            log_progress(f"attempt {attempt}: {outcome}: {reply}")
            if outcome == "ok" and attempt == 1:
                raise RuntimeError("the scripts took less than 2 s")
            if outcome == "ok":
                return None
        return f"none of {ATTEMPT_COUNT} attempts got 250; the relay has accepted {len(relay.list_accepted())} forwards"


if __name__ == "__main__":
    run_reproduction(__doc__, reproduce_bug)
