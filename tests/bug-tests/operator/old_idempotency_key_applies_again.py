#!/usr/bin/env python3
"""The coordinator forgets an Idempotency-Key after 2,000 later commands of the same kind.

Trigger: set a filter under a key, set 2,000 others, and repeat the first request. With --control, only 10 others.
Expected: the repeat changes nothing. Got: it activates the first filter again.
"""

import sys

sys.dont_write_bytecode = True
from local_cluster import Cluster, run_script


def check_repeat(arguments):
    with Cluster(arguments.base_port, storage_node_count=1) as cluster:

        def set_filter(source, key):
            return cluster.send_request("POST", "/filters", {"source": source}, key=key)[1]["version"]

        set_filter("discard;", "first")
        versions = [set_filter("keep;", f"later {index}") for index in range(10 if arguments.control else 2000)]
        _, repeat = cluster.send_request("POST", "/filters", {"source": "discard;"}, key="first")
        return f"the repeat activated version {repeat['version']}" if repeat.get("version", 0) > versions[-1] else None


run_script(check_repeat, 27200)
