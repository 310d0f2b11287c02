#!/usr/bin/env python3
"""One user's script, within all limits, occupies the undo's workers even after `undo abort`, and blocks other users' repair.

A faulty site filter discards 60 small emails of a user whose script needs seconds per email, and one email of each of 8 other
users. The operator starts an undo of all mailboxes and aborts it, 4 times, and then runs an undo of only the other mailboxes.

Expected: the last undo ends within 45 s.
With `--control`, the script stops before its slow rules.
"""

import sys
import time

sys.dont_write_bytecode = True
from local_cluster import build_email, run_reproduction
from meter_support import LoggedCluster, list_subjects
from stress_support import deliver_email, install_scripts, read_processor_seconds

ADDRESS = "user@example.org"
OTHER_ADDRESSES = [f"other{index}@example.org" for index in range(8)]
ABORT_COUNT = 4
TIMEOUT_SECONDS = 45
RULES = f'set "text" "{"abcdefghij " * 360}";\n' + "".join(
    f'if string :regex "${{text}}" "[a-z].{{0,800}}unsubscribe{index}" {{ discard; }}\n' for index in range(60))


def reproduce(options) -> str | None:
    with LoggedCluster(options.base_port, shard_count=2) as cluster:
        cluster.create_mailboxes([ADDRESS, *OTHER_ADDRESSES])
        source = 'require ["variables", "regex"];\n' + ("stop;\n" if options.control else "") + RULES
        if refusal := install_scripts(cluster, ADDRESS, {"rules": source}):
            raise RuntimeError(refusal)
        version = cluster.set_filter("discard;")
        for index, address in enumerate([ADDRESS] * 60 + OTHER_ADDRESSES):
            if deliver_email(cluster, address, build_email(f"email{index}"))[0] != "ok":
                raise RuntimeError(f"the delivery to {address} failed")
        request = {"to": f"filter:{version}", "filter": "keep;"}
        for _ in range(ABORT_COUNT):
            undo_id = cluster.call_api("POST", "/undo/run", {**request, "commit": False})["id"]
            time.sleep(3)
            print(undo_id, cluster.call_api("GET", f"/undo?id={undo_id}")["state"])
            cluster.wait_for_undo(cluster.call_api("POST", "/undo/abort", {})["id"])
        print(f"`cluster status` names the mailbox: {ADDRESS in cluster.run_command('cluster', 'status').stdout}")
        start_time = time.monotonic()
        try:
            undo_id = cluster.call_api("POST", "/undo/run", {**request, "mailboxes": OTHER_ADDRESSES})["id"]
            print(cluster.wait_for_undo(undo_id, TIMEOUT_SECONDS)["state"], f"after {time.monotonic() - start_time:.1f} s")
        except TimeoutError as error:
            print(cluster.run_command("undo", "status").stdout)
            repaired_count = sum(bool(list_subjects(cluster, address, "INBOX")) for address in OTHER_ADDRESSES)
            return f"{error}; {repaired_count} of {len(OTHER_ADDRESSES)} other mailboxes are repaired"
        finally:
            start_seconds = read_processor_seconds(cluster)
            time.sleep(5)
            print(f"the storage node uses {(read_processor_seconds(cluster) - start_seconds) / 5:.2f} processors")
        return None


run_reproduction(__doc__, reproduce)
