#!/usr/bin/env python3
"""A filter that was set while the cluster's time was in the future makes a valid --revert-undo fail.

It needs libfaketime.
Trigger: set a faulty filter while the only storage node's clock is an hour ahead. Correct the clock, undo the filter,
and revert that undo from the same point, as docs/guide/undo.md says. With --control, the clock is never wrong.
Expected: the revert commits; docs/design/storage.md says that `filter:` points need no clock (UND-12).
Got: "the commit of undo u1 precedes the rewind point filter:1; start the undo with --to filter:1 or an earlier point".
"""

import glob
import sys

sys.dont_write_bytecode = True
from local_cluster import Cluster, SetupError, create_email, run_script, wait_until

ADDRESS = "ann@example.org"


def restart_storage_node(cluster, *options):
    cluster.run_json("cluster", "stop-node", "storage1")
    cluster.run_json("cluster", "start-node", "storage1", *options)
    wait_until(lambda: cluster.run_command("cluster", "status")[1]["serving"], 90, "a serving cluster")


def check_revert(arguments):
    libraries = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")
    if not libraries:
        raise SetupError("libfaketime is not installed")
    offset = "+0" if arguments.control else "+1h"
    wrapper = f"env LD_PRELOAD={libraries[0]} FAKETIME={offset} DONT_FAKE_MONOTONIC=1 FAKETIME_FORCE_MONOTONIC_FIX=0"
    with Cluster(arguments.base_port, storage_node_count=1) as cluster:
        cluster.create_mailboxes(ADDRESS)
        restart_storage_node(cluster, "--wrapper", wrapper)
        point = f"filter:{cluster.set_filter('discard;')}"
        restart_storage_node(cluster)
        cluster.deliver_emails(ADDRESS, create_email("dropped"))
        undo = cluster.run_json("undo", "run", "--to", point, "--filter", cluster.write_file("good.sieve", "keep;"), "--yes")
        exit_status, result = cluster.run_command("undo", "run", "--to", point, "--revert-undo", undo["id"], "--yes")
        return None if exit_status == 0 else f"the revert was refused: {result.get('error')}"


run_script(check_revert, 27200)
