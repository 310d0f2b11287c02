#!/usr/bin/env python3
"""Two restores at once, one with `--into`, return an email twice if two deleted folders held it (runbook2-10).

Trigger: a user deletes two folders with copies of the same emails. Two operators restore at the same time, one of them into Recovered.
The control runs the two restores one after the other, in both orders.
Expected: a restore omits what the mailbox keeps (RST-2), so the mail is either in Recovered or in its two folders.
Got: it is in Recovered and in one of its folders.
"""

import sys
from concurrent.futures import ThreadPoolExecutor

sys.dont_write_bytecode = True
from local_cluster import LocalCluster, build_email, run_reproduction
from tools_support import run_imap_commands, start_cluster

ROUND_COUNT = 10
EMAIL_COUNT = 200


def reproduce(options) -> str | None:
    with start_cluster(LocalCluster(options.base_port, storage_node_count=1, shard_count=1)) as cluster, \
            ThreadPoolExecutor(1 if options.control else 2) as executor:
        for round_index in range(ROUND_COUNT):
            address = f"user{round_index}@example.com"
            cluster.create_mailboxes([address])
            session = cluster.open_imap(address)
            session.require_ok("CREATE Projects")
            for index in range(EMAIL_COUNT):
                session.require_ok("APPEND Projects", build_email(f"email{index}"))
            session.close()
            run_imap_commands(cluster, address, "CREATE Work", "SELECT Projects", "COPY 1:* Work", "UNSELECT", "DELETE Projects", "DELETE Work")
            requests = [{"into": "Recovered"}, {}][::-1 if round_index % 2 else 1]
            for future in [executor.submit(cluster.call_api, "POST", f"/mailboxes/{address}/restores", request) for request in requests]:
                future.result()
            folders = cluster.call_api("GET", f"/mailboxes/{address}")["folders"]
            counts = {folder["name"]: folder["message_count"] for folder in folders if folder["message_count"]}
            if counts not in ({"Recovered": EMAIL_COUNT}, {"Projects": EMAIL_COUNT, "Work": EMAIL_COUNT}):
                return f"in round {round_index}, {EMAIL_COUNT} emails were restored as {counts}"
        return None


run_reproduction(__doc__, reproduce)
